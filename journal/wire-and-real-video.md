# Sealing datagrams, and measuring real video

## The tag

A node holds up to 60,000 cameras' keys. AES-GCM keeps roughly 750 bytes of state for each, and needs a nonce that never
repeats across failovers. HMAC-SHA256 without kept state hashes five blocks a grant. We did not measure those two.
SipHash-2-4 needs only its 16-byte key, is short to write in any language, and a whole grant is encoded and sealed in
120 ns (`BenchmarkSealGrant`). Its 64-bit tag can only be guessed at online, one datagram a try. Nothing in a grant is
secret, so there is no encryption.

To test `docs/protocol.md`, we wrote a throwaway camera of 40 lines in Python that follows the page. It reproduced a
vector and got grants from a real controller on its first run. Its author also wrote the page, so that shows the page to
be right rather than clear.

## The meter on real RTP

Killing the meter must not interrupt video, which rules out a proxy. It reads a kernel packet ring instead: no system call
a packet, kernel timestamps, and no dependence on the socket buffer limit, whose default holds under 2 ms at 600 Mbps. If
the ring overflows, that span counts as unwatched, not as loss.

RTP's own timestamp is the capture time, which would add the camera's queue of up to 300 ms to a delay that must be read
to 2 ms. So the pacer stamps each packet as it leaves. It also renumbers them, or a discarded frame would look like an
overflow.

## What x264 did

We expected it to undershoot. On our busy test picture it met its target, and with packet headers it sent about 4% over
the grant, so a backlog stood in the agent. The advised target now leaves out 5% for headers. To test undershooting, two of
the example's four encoders set only three quarters of the advised rate. In one run the link carried 9.6 to 9.9 of 10 Mbps
before the drop and 5.9 of 6 after it, with a queue of about 5 ms and no packet dropped. With the meter killed it carried
5.2 to 5.9.
