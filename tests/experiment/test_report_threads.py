"""Reports in several threads share Matplotlib's settings."""

import threading

import matplotlib

from orbitsplit.experiment.analysis.report.charts import use_report_style


def test_overlapping_reports_restore_the_settings():
    has_entered, may_leave = threading.Event(), threading.Event()

    def draw_report():
        with use_report_style():
            has_entered.set()
            may_leave.wait()

    expected, thread = dict(matplotlib.rcParams.copy()), threading.Thread(target=draw_report)
    with use_report_style():
        thread.start()
        has_entered.wait(1)
    may_leave.set()
    thread.join()
    assert dict(matplotlib.rcParams.copy()) == expected
