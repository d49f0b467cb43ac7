#!/usr/bin/python3
"""Encode a test picture with x264 and send it to a Tidegate agent, at the rate that the agent advises.

Usage: encoder.py RTP_PORT API_PORT SHARE

SHARE is the part of the advised rate to set: 1, or 0.75 to act as an encoder that undershoots by a quarter.
"""

import json
import sys
import time
from collections.abc import Iterator
from typing import TypedDict
from urllib.request import ProxyHandler, build_opener

import gi

gi.require_version("Gst", "1.0")
gi.require_version("GstVideo", "1.0")
from gi.repository import Gst, GstVideo  # noqa: E402

FLOOR_KBPS = 300

# Put a real source in place of the first line. The MTU leaves room for the agent's stamp within 1,200 bytes.
PIPELINE = """
videotestsrc is-live=true pattern=smpte horizontal-speed=3 ! video/x-raw,format=I420,width=960,height=540,framerate=15/1
! x264enc name=encoder tune=zerolatency speed-preset=ultrafast threads=1
  key-int-max=30 vbv-buf-capacity=250 bitrate={kbps}
! rtph264pay mtu=1152 config-interval=-1
! udpsink host=127.0.0.1 port={port} sync=false
"""


class Advice(TypedDict):
    target_kbps: int
    key_frame: bool


def advice(api_port: int) -> Iterator[Advice]:
    """Yield the agent's advice for ever, waiting for the agent whenever it is away."""
    while True:
        try:
            with build_opener(ProxyHandler({})).open(f"http://127.0.0.1:{api_port}/advice") as lines:
                yield from map(json.loads, lines)
        except OSError:
            time.sleep(0.2)


def main(rtp_port: int, api_port: int, share: float) -> None:
    Gst.init(None)
    pipeline = Gst.parse_launch(PIPELINE.format(kbps=FLOOR_KBPS, port=rtp_port))
    encoder = pipeline.get_by_name("encoder")
    pipeline.set_state(Gst.State.PLAYING)
    for wish in advice(api_port):
        if wish["target_kbps"] > 0:  # 0 is a pause, during which the agent drops the frames
            encoder.set_property("bitrate", int(wish["target_kbps"] * share))
        if wish["key_frame"]:
            encoder.send_event(GstVideo.video_event_new_upstream_force_key_unit(Gst.CLOCK_TIME_NONE, True, 0))


if __name__ == "__main__":
    main(int(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3]))
