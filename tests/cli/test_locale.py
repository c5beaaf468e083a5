"""Users' names on a terminal whose encoding lacks their letters."""


def test_plan_escapes_a_region_name_that_ascii_lacks(start_command, repository_directory, tmp_path):
    relays_path = tmp_path / "relays.csv"
    relays_path.write_text("relay,region,latitude_deg,longitude_deg\n0,São Tomé,35,20\n", "utf-8")
    command = start_command(
        "plan",
        repository_directory / "tests" / "scenarios" / "tiny.toml",
        f"--set=fleet.relays_path={relays_path}",
        environment={"PYTHONIOENCODING": "ascii"},
    )
    assert r"S\xe3o Tom\xe9" in command.expect_exit(0).stdout
