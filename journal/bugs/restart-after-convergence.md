# The default strategy damaged a converged model

## Symptom

With default settings and no fault, the lab job's macro recall fell by 0.09 at version 132. Other fleets fell by up to 0.19. No benchmark ran for more than 120 versions.

## Cause

The step size restarted whenever the mean change's norm tripled. Once the training clips are fitted, that norm is a thousandth of its initial value, and one misclassified clip triples it.
A normalised step has four more such faults, which [converged-models.md](../converged-models.md) lists.

## Fix

`learning/merge/convergence.py` damps the step of a converged model, and restarts it far only for new classes.

## Test

`tests/learning/test_convergence.py`, and `benchmarks/strategy_stability.py` for 2,000 versions.
