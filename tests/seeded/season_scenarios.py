"""The settings of trials whose clips arrive over time, and whose batteries drain and recharge."""

import datetime

START_UTC = datetime.datetime(2027, 1, 1, tzinfo=datetime.UTC)


def draw_season_settings(generator, profile, directory, regions, window_s):
    choose, settings = generator.choice, {}
    if generator.random() < 0.7:
        seasons = []
        for species in choose([[[]], [[0]], [[0], [1]]]):
            start_s = choose([-2, 0, 1, 5]) * window_s
            end_s = max(start_s, 0) + choose([1, 8, 30]) * window_s
            start_utc, end_utc = (START_UTC + datetime.timedelta(0, s) for s in (start_s, end_s))
            seasons.append({"species": species, "start_utc": start_utc, "end_utc": end_utc})
        settings |= {"data.seasons": seasons, "data.clips_per_sensor": choose([1, 4, 12])}
        if generator.random() < 0.6:
            settings["data.max_held_clips"] = choose([1, 3])
    if not settings or generator.random() < 0.7:
        battery_wh = choose([1e-4, 1e-3])  # A round costs up to 2e-5 Wh.
        drain_mw = battery_wh * 3.6e6 / window_s  # empties a battery in one pass window
        settings |= {
            "energy.deplete_batteries": True,
            "energy.battery_wh": battery_wh,
            "energy.idle_mw": choose([0, 0.05, 0.3]) * drain_mw,
            "energy.solar_mw": drain_mw * (1 if profile == "long_job" else choose([0, 0.2, 1, 1])),
        }
        if profile != "orbits":  # A plan's file would end within a night, and the pole has none.
            settings["fleet.regions"] = [region | {"latitude_deg": -90} for region in regions]
        if generator.random() < 0.5:
            path = directory / "sensors.csv"
            path.write_text(f"sensor,battery_wh\n0,{battery_wh / 2}\n1,\n2,{battery_wh * 20}\n")
            settings["sensors.path"] = str(path)
    if generator.random() < 0.3:
        settings["model.local"] = ["3"]
    return settings
