#!/usr/bin/python3
"""Stand in for the detectors: decode each camera's RTP, and print every second what arrived, as a line of JSON.

Usage: detector.py SECONDS PORT...
"""

import json
import sys
import time

import gi

gi.require_version("Gst", "1.0")
from gi.repository import Gst  # noqa: E402

IP_AND_UDP_HEADERS = 28

PIPELINE = """
udpsrc name=packets port={port} caps="application/x-rtp,media=video,encoding-name=H264,clock-rate=90000"
! queue ! rtph264depay ! avdec_h264 name=pictures output-corrupt=false max-threads=1 ! fakesink sync=false
"""


class Stream:
    """One camera's video, and how much of it there has been."""

    def __init__(self, port: int) -> None:
        self.bytes = 0
        self.frames = 0
        self.pipeline = Gst.parse_launch(PIPELINE.format(port=port))
        for element, count in (("packets", self.count_packet), ("pictures", self.count_frame)):
            self.pipeline.get_by_name(element).get_static_pad("src").add_probe(Gst.PadProbeType.BUFFER, count)
        self.pipeline.set_state(Gst.State.PLAYING)

    def count_packet(self, _pad: Gst.Pad, info: Gst.PadProbeInfo) -> Gst.PadProbeReturn:
        self.bytes += info.get_buffer().get_size() + IP_AND_UDP_HEADERS
        return Gst.PadProbeReturn.OK

    def count_frame(self, _pad: Gst.Pad, _info: Gst.PadProbeInfo) -> Gst.PadProbeReturn:
        self.frames += 1
        return Gst.PadProbeReturn.OK


def main(seconds: int, ports: list[int]) -> None:
    Gst.init(None)
    streams = [Stream(port) for port in ports]
    start = time.monotonic()
    before = [(0, 0)] * len(streams)
    for second in range(1, seconds + 1):
        time.sleep(max(start + second - time.monotonic(), 0))
        now = [(stream.bytes, stream.frames) for stream in streams]
        kbps = [(new[0] - old[0]) * 8 // 1000 for new, old in zip(now, before)]
        frames = [new[1] - old[1] for new, old in zip(now, before)]
        print(json.dumps({"second": second, "total_kbps": sum(kbps), "kbps": kbps, "frames": frames}), flush=True)
        before = now


if __name__ == "__main__":
    main(int(sys.argv[1]), [int(port) for port in sys.argv[2:]])
