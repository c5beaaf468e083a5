"""Random contact plans: a ring of satellites, and passes over one or more regions."""

# As fractions of the pass window. With the long gaps, all regions lose coverage at times.
SHORT_GAPS = (-0.2, 0, 0, 0.1, 0.4)
LONG_GAPS = (0, 0.4, 2, 2.8)


def count_ring_diameter(satellite_count):
    return (satellite_count // 2 + 1) // 2


def format_contact(first, second, start_s, end_s, kbit_s):
    return [f"{a},{b},{start_s},{end_s},{kbit_s}" for a, b in ((first, second), (second, first))]


def format_ring(satellite_count, end_s, kbit_s):
    """Link each satellite to the next two, so that the ring stays connected without any two."""
    return [
        row
        for satellite in range(satellite_count)
        for offset in (1, 2)
        for row in format_contact(
            f"satellite-{satellite}",
            f"satellite-{(satellite + offset) % satellite_count}",
            0,
            end_s,
            kbit_s,
        )
    ]


def draw_passes(generator, satellite_count, relays, window_s, end_s, gaps, kbit_s):
    """Return the contacts of the `relays` of one region with one satellite after another."""
    rows, start_s, satellite = [], 0, generator.randrange(satellite_count)
    while start_s < end_s:
        duration_s = round(generator.uniform(0.7, 1.3) * window_s)
        for relay in relays:
            rows += format_contact(
                f"satellite-{satellite}", f"relay-{relay}", start_s, start_s + duration_s, kbit_s
            )
        start_s += duration_s + round(generator.choice(gaps) * window_s)
        satellite = (satellite + generator.randint(1, 2)) % satellite_count
    return rows


def write_contact_plan(path, rows):
    path.write_text("\n".join(["source,destination,start_s,end_s,kbit_s", *rows]))
