# Differential privacy

| Question | Options | Choice |
|---|---|---|
| Who adds the noise | The aggregator, to the sum, or each relay | Each relay. Satellites replicate and store the open round, so a sum without noise would be on five disks. A version of n contributions has sqrt(n) times the noise. |
| The accountant | Opacus's Rényi bound, or `dp-accounting` | `dp-accounting`. Without sampling, k Gaussian mechanisms are exactly one, for which it has the analytic epsilon. It is an extra, because it caps `attrs` and needs SciPy. Its release 0.7.0 downgrades `typing-extensions` below what PyTorch needs. |
| What counts as a release | Versions, merged contributions, or sent payloads | Sent payloads. A satellite has seen a refused one too. |
| Adjacency | Zeros, as is usual, or any other data | Both are reported. Only the second covers a relay whose clips change. |
| Counters and sentinels | Noise, or fixed | Fixed. Noise has no meaning for them. A constant buffer is fixed too, since noise would ruin a filter bank. |
| A non-finite change | Refuse it, or send noise | Noise. A refusal depends on the data. |
| The seed | The round's, or also its time | Also its time. Two rounds on one base with the same noise would reveal their difference. |
| The fused round | Add clipping to its kernel, or use the general session | The general session. 8 versions of the lab's fleet take 71.7 CPU seconds against 61.4, and 2 of tenfold.toml 146 against 123, in single runs on four cores of a shared machine. |

In `examples/privacy.toml`, with one seed, the macro recall is 0.77 with clipping alone, 0.75 at epsilon 17.9 and 0.46 at epsilon 4.7.
