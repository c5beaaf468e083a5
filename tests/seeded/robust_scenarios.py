"""The settings of trials with corrupt relays, a norm limit, a robust aggregation and privacy."""


def draw_robust_settings(generator, settings, window_s):
    choose = generator.choice
    duration = choose([{}, {"duration_s": 3 * window_s}])
    has_limit = (
        generator.random() < 0.5 and sum(r["relay_count"] for r in settings["fleet.regions"]) > 2
    )
    faults = [
        {
            "kind": "corrupt_update",
            "scale": 1e4 if has_limit else -1,
            "targets": ["relay-0"],
            **duration,
        },
        {"kind": "label_flip", "targets": [choose(["relays", "sensors"])], "fraction": 0.3},
    ]
    drawn = {
        "faults": [*settings.get("faults", []), *faults],
        "strategy.aggregation": choose(["mean", "median", "trimmed_mean", "krum"]),
        "strategy.outlier_fraction": choose([0, 0.25, 0.4]),
        "strategy.krum_count": choose([1, 3]),
    }
    if has_limit:  # It refuses only the corrupt relay.
        drawn["strategy.max_update_norm"] = 20
    if generator.random() < 0.3:
        drawn |= {"privacy.clip_norm": 0.1, "privacy.noise_multiplier": 0.01}
    return drawn
