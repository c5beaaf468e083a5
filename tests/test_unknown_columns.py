"""A column that could be an absent optional one is refused, and every other unused one is named."""

import subprocess
import sys

import numpy as np
import pytest
from tests.experiment.studies import TINY_SCENARIO

from orbitsplit import InputError, load_scenario
from orbitsplit.contacts.readers import read_plan
from orbitsplit.data.array_files import read_arrays
from orbitsplit.data.index_file import read_index
from orbitsplit.fleet.relays import build_relays
from orbitsplit.fleet.sensors import build_sensors
from orbitsplit.fleet.stations import load_stations


def load_sensors(scenario):
    return build_sensors(scenario, build_relays(scenario))


FILES = {
    "stations": ("station,latitude_deg,longitude_deg", "a,1,2", "ground.stations_path", load_stations),
    "relays": ("relay,region,latitude_deg,longitude_deg", "0,a,1,2", "fleet.relays_path", build_relays),
    "track": ("time_s,relay,latitude_deg,longitude_deg", "0,0,1,2", "fleet.trajectory_path", build_relays),
    "sensors": ("sensor,sensor_step_s", "0,1", "sensors.path", load_sensors),
    "plan": ("source,destination,start_s,end_s,kbit_s", "1,2,0,9,1", None, lambda path: read_plan(path, "csv", None)),
    "index": ("file,species", "a.wav,owl", None, read_index),
}  # fmt: skip


def read_file(path, kind, text, reader_format=6):
    _, _, key, read = FILES[kind]
    path.write_text(text)
    return read(
        load_scenario(None, {key: path, "runtime.reader_format": reader_format}) if key else path
    )


def read_with_column(tmp_path, kind, column, reader_format=6):
    header, row, *_ = FILES[kind]
    return read_file(tmp_path / "table.csv", kind, f"{header},{column}\n{row},1\n", reader_format)


@pytest.mark.parametrize(
    ("kind", "expected", "columns"),
    [
        ("stations", "min_elevation_deg", "elevation_min,min_el,minElev,cutoff_deg,limit (°),el_mask,min_angle"),
        ("stations", "min_pass_s", "shortest_pass,pass_min,min_contact,threshold_s,min_duration,min_pass_length_s,minimum_duration_minutes"),
        ("stations", "antenna_count", "antennas,n_ant,num_dishes"),
        ("stations", "altitude_m", "alt,gpsalt,height-above-ellipsoid,above_sea_ft,site_height,h,Höhe,flight_level,sea_level_m,height_above_geoid_m,mast_m"),
        ("sensors", "battery_wh", "battery_energy_wh,storage (mAh),energy,batt,cell_j,batterysize,Wh,battery_level_wh,charge_mah"),
        ("sensors", "sensor_kbit_s", "radio_kbps,uplink,data_rate,speed (Mbit/s),sensor_rate"),
        ("sensors", "awake_fraction", "duty_cycle_pct,awake,active (%),on_fraction,sleep_pct"),
        ("sensors", "duty_period_s", "period_length_s"),
        ("sensors", "wake_time_s", "wakeup,phase,first_wake_s"),
        ("relays", "sensor_count", "sensors,clients,count,nsensors,attached_sensors"),
        ("relays", "relay_uplink_kbit_s", "up_kbps,upload,uplink_kb,uplink_peak_kbit_s"),
        ("track", "landed", "on_ground,is_flying,landing"),
        ("plan", "delay_s", "OWLT,light_time,prop_ms,one_way_latency"),
        ("index", "start_s", "starttime,t_begin,from"),
        ("index", "split", "fold,is_train,data_split"),
        ("index", "sensor", "recorder_id,device,sensor_name,audio_sensor"),
        ("index", "start_s", "audio_start,audio_start_s,audio_offset_s,start_in_audio,source_start_s"),
        ("index", "end_s", "audio_end_s"),
        ("index", "split", "source_split"),
        ("relays", "altitude_m", "tether_altitude_m,tether_height_m,service_altitude_m,last_alt"),
        ("relays", "altitude_m", "deployment_altitude_m,deployment_height_m,deployment_alt,altitude_above_road_m,height_over_snow_m,gps_status_altitude_m"),
        ("stations", "min_elevation_deg", "coverage_min_elevation_deg"),
        ("sensors", "awake_fraction", "firmware_awake_fraction"),
        ("sensors", "battery_wh", "deployment_battery_wh,vendor_capacity_mah"),
        ("relays", "sensor_count", "audio_sensors,sensors_in_zone"),
        ("relays", "relay_uplink_kbit_s", "l_band_uplink_kbps"),
        ("stations", "min_elevation_deg", "visibility_mask_deg,min_visibility_elevation_deg"),
        ("relays", "altitude_m", "in_service_altitude_m,out_of_service_altitude_m,height_of_deployment_m"),
        ("stations", "antenna_count", "number_of_s_band_antennas"),
        ("relays", "relay_uplink_kbit_s", "fiber_uplink_mbps"),
        ("sensors", "battery_wh", "low_temp_battery_wh,deployment_wh"),
        ("sensors", "wake_time_s", "deployment_wake_time"),
        ("index", "start_s", "deployment_start_s"),
        ("stations", "min_pass_s", "min_visibility_s"),
        ("stations", "antenna_count", "s_band_antennas"),
        ("sensors", "battery_wh", "energy_source_wh,full_charge_capacity"),
        ("sensors", "sensor_kbit_s", "band_kbps"),
        ("sensors", "awake_fraction", "audio_duty_pct"),
    ],
)  # fmt: skip
def test_column_that_could_be_an_absent_one_is_refused(tmp_path, kind, expected, columns):
    for column in columns.split(","):
        with pytest.raises(InputError, match=f"line 1: unknown column .*did you mean {expected}"):
            read_with_column(tmp_path, kind, column)


@pytest.mark.parametrize(
    ("kind", "columns"),
    [
        ("stations", "country,operator,band,dish_diameter_m,antenna_gain_dbi,azimuth_deg,min_temperature,beamwidth_deg,cost_per_pass,frequency_mhz,id"),
        ("sensors", "battery_type,battery_v,battery_pct,sensor_model,sensor_id,humidity (%),sample_rate_hz,install_time,habitat,clips_per_day,sd_capacity,recording_duration_s,clip_length_s"),
        ("relays", "name,sensor_type,sample_rate,species,heading_deg,gps_accuracy_m,relay_name,installed,x_m,utm_y_m,area_km2"),
        ("track", "hdop,speed_m_s,heading_deg,satellites,pressure_hpa,temp_c,ground_speed,groundspeed,land_cover,dist_km,flight_id,distance_km"),
        ("plan", "duration_s,range_km,max_elevation_deg,lat,contact_id,flight"),
        ("relays", "tether_m,cable_length_m,snow_m,rainfall_cm,visibility_km,road_km,volume_m3,last_upload"),
        ("track", "tether_out_m,hacc_m,epv_m,odometer_km,east_m,geoid_separation_m,wave_height_m"),
        ("stations", "aperture_m,slew_deg,tilt_deg,timezone_h,antenna_band,wavelength_cm"),
        ("sensors", "battery_level,BatterySOC,battery_health,battery_temp,battery_cycles,battery_state,energy_source,warranty_days,clock_offset_s,audio_bitrate"),
        ("relays", "altitude_error_m,accuracy_of_altitude_m,deployment_depth_m,deployment_date,fence_height_m"),
        ("relays", "height_of_snow_m,height_of_fence_m,vegetation_cover_height,fiber_mbps,serial_baud"),
        ("sensors", "capacity_of_sd_card,cost_per_wh,battery_error_wh,voltage_battery,serial_baud"),
        ("index", "start_freq,end_freq,freq_start,freq_end,deployment_start,deployment_end"),
        ("index", "rec,recordist,rating,time,date,length,duration_s,latitude,author,recorder_model,dataset,sample_rate"),
    ],
)  # fmt: skip
def test_other_column_is_named(tmp_path, caplog, kind, columns):
    for column in columns.split(","):
        read_with_column(tmp_path, kind, column)
        assert caplog.messages[-1].endswith(f"table.csv: unused columns: {column!r}")


@pytest.mark.parametrize(
    ("kind", "column", "cell", "expected"),
    [
        ("sensors", "duty_cycle", "10", "awake_fraction"),
        ("sensors", "DutyCycle", "0.1", "awake_fraction"),
        ("sensors", "sensor duty cycle", "10%", "awake_fraction"),
        ("sensors", "duty_cycle", "600", "duty_period_s"),
        ("sensors", "duty_cycle_s", "10", "duty_period_s"),
        ("sensors", "battery", "9 Wh", "battery_wh"),
        ("sensors", "battery", "lithium", None),
        ("sensors", "battery_installed", "2026-05-01", None),
        ("track", "landing", "yes", "landed"),
        ("track", "height", "", "altitude_m"),
        ("track", "height", "2026", "altitude_m"),
        ("index", "visit_start", "2026-05-01 06:00", None),
        ("index", "visit_start", "06:00", "start_s"),
    ],
)
def test_cells_decide_what_a_column_could_be(tmp_path, caplog, kind, column, cell, expected):
    header, row, *_ = FILES[kind]
    text = f"{header},{column}\n{row},{cell}\n"
    if expected:
        with pytest.raises(InputError, match=f"did you mean {expected}"):
            read_file(tmp_path / "table.csv", kind, text)
    else:
        read_file(tmp_path / "table.csv", kind, text)
        assert caplog.messages[-1].endswith(f"unused columns: {column!r}")


def test_note_is_not_named(tmp_path, caplog):
    read_with_column(tmp_path, "sensors", "Notes on battery_wh")
    assert not caplog.messages


def test_job_of_format_5_keeps_its_refusals(tmp_path):
    assert read_with_column(tmp_path, "sensors", "battery_energy_wh", 5).battery_wh is None
    with pytest.raises(InputError, match="did you mean battery_wh"):
        read_with_column(tmp_path, "sensors", "capacity", 5)


@pytest.mark.parametrize("name", ["Total Ridge", "Mean", "Sum"])
@pytest.mark.parametrize("first_region", ["alps", None])
def test_region_may_have_the_name_of_a_summary(tmp_path, name, first_region):
    text = f"{FILES['relays'][0]}\n0,{first_region or name},46,10\n1,{name},46,10\n2,{name},46,10\n"
    for summary in ("", "Total,,138,30\n", "3,Sum,138,30\n", ",Mean,46,10\n"):
        relays = read_file(tmp_path / "relays.csv", "relays", text + summary)
        assert (relays.count, relays.region_names[-1]) == (3, name)
    with pytest.raises(InputError, match="marks a summary row"):
        read_file(tmp_path / "relays.csv", "relays", text.replace("2,", "3,alps,1,1\n2,"), 5)


def test_station_whose_name_starts_with_total_is_no_subtotal(tmp_path):
    text = f"{FILES['stations'][0]}\na,1.5,2\nb,3,4\nTotal Ridge,{{}}\nc,7,8\n"
    assert len(read_file(tmp_path / "stations.csv", "stations", text.format("50,6"))) == 4
    with pytest.raises(InputError, match="line 4: 'Total Ridge' marks a summary row"):
        read_file(tmp_path / "stations.csv", "stations", text.format("4.5,6"))


@pytest.mark.parametrize("summary", ["Average,all,11,21", "Sum,all,22,21", "Mean,alps,11,21"])
def test_summary_with_a_region_is_no_relay(tmp_path, summary):
    text = f"{FILES['relays'][0]}\na,alps,10,20\nb,alps,12,22\n{summary}\n"
    assert read_file(tmp_path / "relays.csv", "relays", text).count == 2
    with pytest.raises(InputError, match=r"line 4: .* marks a summary row"):
        read_file(tmp_path / "relays.csv", "relays", f"{text}c,andes,-5,3\n")


def test_number_of_classes_is_not_taken_for_their_names(tmp_path):
    np.savez(tmp_path / "calls.npz", train_labels=[0], num_classes=1, n_labels=1)
    assert list(read_arrays(tmp_path / "calls.npz", ["train_labels"], [])) == ["train_labels"]


def test_note_about_a_total_is_no_summary(tmp_path):
    text = "sensor,battery_wh,note\n0,1,total loss\n1,2,\n"
    assert read_file(tmp_path / "sensors.csv", "sensors", text).battery_wh[:2].tolist() == [1, 2]


def test_sensor_names_are_numbered_alphabetically(tmp_path):
    rows = "".join(f"a.wav,owl,{name}\n" for name in ("South", "north", "Écrins", "east"))
    recordings = read_file(tmp_path / "index.csv", "index", f"file,species,sensor\n{rows}")
    assert [recording.sensor for recording in recordings] == [3, 2, 1, 0]


def test_sweep_names_a_column_once(tmp_path):
    (tmp_path / "sensors.csv").write_text("sensor,sensor_kbit_s,habitat\n0,100,reed\n")
    settings = 'stop.max_versions = 1\nsensors.path = "sensors.csv"\ngrid.seed = [1, 2]'
    (tmp_path / "sweep.toml").write_text(f'base = "{TINY_SCENARIO}"\n{settings}')
    arguments = ["sweep", "sweep.toml", "--output=out", "--processes=1", "--no-report"]
    command = [sys.executable, "-m", "orbitsplit", *arguments]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=True)
    assert result.stderr.count("unused columns: 'habitat'") == 1
