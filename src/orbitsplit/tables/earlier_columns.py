"""The names that formats 1 to 5 refused in place of an optional column. A stored job keeps them."""

import re

_QUALIFIERS = (
    "(gps|gnss|rtk|baro(metric)?|press(ure)?|geo(m|metric)?|ellipsoid(al)?|abs(olute)?|rel(ative)?"
    "|pos(ition)?|location|coord|point|raw|dem|ground|site|station|relay|balloon|drone|osd"
    r"|a?msl|asl|agl|hae|wgs|above|mean|sea|level|in|k?m|met(er|re)s?|ft|feet|\d){0,8}"
)
_RATE = "[kmg](bit|bps)|bits|bps$|^rate|(link|data|bit|sensor)rate|bandwidth|throughput"
_PATTERNS = {
    "altitude_m": "altitud|height|^elevation(?!deg|mask|angle)|flightlevel|h(ö|oe)he|altura|"
    f"^{_QUALIFIERS}(alti?|ele|elev|elevation|hg?t|[hz]|a?msl|asl|agl|hae){_QUALIFIERS}$",
    "sensor_count": "sensors(?![a-z])|sensorsper|sensor(count|num)|^(n|num)?sensor$|clients|^count$",
    "sensor_kbit_s": f"^(?!.*(up|down)).*({_RATE})",
    "relay_uplink_kbit_s": f"up(link|load)|^up.*({_RATE})",
    "relay_downlink_kbit_s": f"down(link|load)|^down.*({_RATE})",
    "landed": "^(is|on)?(land(ed|ing)?|ground(ed)?|airborne|flying|inflight|inair)$",
    "sensor_step_s": "step|compute",
    "awake_fraction": "awake|duty(cycle|fraction|percent|$)",
    "duty_period_s": "period",
    "wake_time_s": "^wake|phase",
    "battery_wh": "^(battery|capacity|batterycapacity)(k?wh|m?[aw]h|j)?$",
    "min_elevation_deg": "mask|horizon|minel|^elevation(deg|angle)",
    "min_pass_s": "^min(imum)?(pass|contact|duration)",
    "antenna_count": "antenna|dish",
    "delay_s": "delay|owlt|latency|light(time|s)|propagation",
    "startTime": "start|begin",
    "rateBitsPerSec": "rate|bit|bps",
    "owlt": "owlt|delay|latency|light",
    "class_names": "^(class(es)?|species|categories|(label|species|target|category)?names|labels)$",
    "validation_images": "^(val|valid|dev)images$|^x(val|valid|validation)$",
    "validation_labels": "^(val|valid|dev)labels$|^y(val|valid|validation)$",
}


def is_format_5_synonym(normalized_name: str, column: str) -> bool:
    return column in _PATTERNS and re.search(_PATTERNS[column], normalized_name) is not None
