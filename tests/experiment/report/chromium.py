"""Drives headless Chromium through the DevTools protocol, on a pipe."""

import json
import os
import shutil
import subprocess

CHROMIUM_PATH = shutil.which("chromium") or shutil.which("chromium-browser")
CHROMIUM_FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    *["--no-sandbox"] * (os.geteuid() == 0),
]


class Browser:
    """One tab. `urls` are those that it has requested, and `errors` its scripts' exceptions."""

    def __init__(self, profile_directory):
        flags = [*CHROMIUM_FLAGS, f"--user-data-dir={profile_directory}", "--remote-debugging-pipe"]
        command = [
            "sh",
            "-c",
            'exec "$@" 3<&0 4>&1 <&- >/dev/null 2>&1',
            "sh",
            CHROMIUM_PATH,
            *flags,
        ]
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._buffer, self._count, self._session = b"", 0, {}
        self.urls, self.errors = [], []
        target = self.call_method("Target.createTarget", url="about:blank")
        self._session = self.call_method("Target.attachToTarget", **target, flatten=True)
        for domain in ("Network", "Page", "Runtime"):
            self.call_method(f"{domain}.enable")

    def close(self):
        self._process.stdin.close()  # It then exits.
        self._process.wait(60)
        self._process.stdout.close()

    def open_page(self, url, width=1200):
        self.call_method(
            "Emulation.setDeviceMetricsOverride",
            width=width,
            height=900,
            deviceScaleFactor=1,
            mobile=False,
        )
        self.call_method("Page.navigate", url=url)
        self.wait_until("document.readyState === 'complete' && location.href !== 'about:blank'")

    def evaluate(self, expression):
        reply = self.call_method(
            "Runtime.evaluate", expression=expression, awaitPromise=True, returnByValue=True
        )
        assert "exceptionDetails" not in reply, reply
        return reply["result"].get("value")

    def wait_until(self, condition):
        """The test's timeout ends the wait."""
        while not self.evaluate(
            f"new Promise(end => setTimeout(() => end(Boolean({condition})), 50))"
        ):
            assert not self.errors

    def list_texts(self, selector):
        return self.evaluate(
            f"[...document.querySelectorAll({selector!r})].map(item => item.textContent)"
        )

    def click_element(self, selector):
        """Click with the mouse, so that a covered element fails."""
        x, y = self.evaluate(
            f"""(element => {{
              element.scrollIntoView({{ block: "center", inline: "center" }});
              const box = element.getBoundingClientRect();
              return [box.x + box.width / 2, box.y + box.height / 2];
            }})(document.querySelector({selector!r}))"""
        )
        for kind in ("mousePressed", "mouseReleased"):
            self.call_method(
                "Input.dispatchMouseEvent", type=kind, x=x, y=y, button="left", clickCount=1
            )

    def call_method(self, method, **parameters):
        self._count += 1
        request = {"id": self._count, "method": method, "params": parameters, **self._session}
        self._process.stdin.write(json.dumps(request).encode() + b"\0")
        self._process.stdin.flush()
        while (message := self._read_message()).get("id") != self._count:
            self._record_event(message)
        assert "error" not in message, message
        return message["result"]

    def follow_link(self, selector):
        """Chromium refuses some methods during a navigation, so none is called until the load event."""
        self.call_method("Page.enable")
        self._has_loaded = False
        self.click_element(selector)
        while not self._has_loaded:
            self._record_event(self._read_message())

    def _record_event(self, message):
        if message.get("method") == "Network.requestWillBeSent":
            self.urls.append(message["params"]["request"]["url"])
        elif message.get("method") == "Runtime.exceptionThrown":
            self.errors.append(message["params"])
        elif message.get("method") == "Page.loadEventFired":
            self._has_loaded = True

    def _read_message(self):
        while b"\0" not in self._buffer:
            data = self._process.stdout.read1(2**20)
            assert data, "Chromium has exited"
            self._buffer += data
        message, _, self._buffer = self._buffer.partition(b"\0")
        return json.loads(message)
