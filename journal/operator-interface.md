# The API and the operator's commands

## Any node, without finding the leader

An operator's incident has the same 500 ms as a camera's, and is most likely to come while something is failing.
Forwarding to the known leader spends that time badly: a paused leader takes the request and says nothing. So the node
that is asked sends the order to all of the station's replicas, and each holds it until it leads or the time is up. The
command does the same one level up, and uses whichever node first answers a probe.

For 250 cameras, with the command's own start: 42 ms when healthy, 164 ms with the leader stopped just before, and all
refused after 480 ms with no majority (one run, `go test -tags e2e ./deploy -run Hangs -v`).

That left a hole, which an independent try under partitions found. TCP keeps a request that its caller has given up
on, and delivers it when the network heals, before the server notices that the connection has closed. A refused order
then overrode a later, confirmed one: an old `end` could stop today's incident. Cancelling cannot fix that, and the
machines share no clock. So the caller first reads the other machine's monotonic clock, and states its deadline on that.
It costs a round trip at each hop. The same try showed that the first node to answer may be the one that is cut off, so
a node now says so, and the command prefers another.

## An OpenAPI file that cannot drift

We could write the file and generate code, write both and compare them in a test, or generate the file from the code.
We took the last, with huma: the same struct tags validate requests and describe them, and a test compares the file in
`docs/` with what a node serves. That test also walks the description to check that no route lacks a token, which covers
routes added later.

Validating against the schema decodes a body twice, once into maps, which is costly for a national inventory. That one
route skips it, since the planner checks every value anyway. A dry run of 253,000 cameras went from 3.4 to 4.9 s to
2.5 to 3.0 s (two runs each, on a busy machine).

## Defaults that cannot lose cameras

A declarative `apply` removes what the file leaves out. With spreadsheets, a filtered view or a file for one station
would then void thousands of keys, and a camera that is listed again gets a new one. So removal needs `--prune`, and
`apply` says how many it left alone.

We ran about 130 re-saved forms of two small sheets through `apply`. Two went wrong. A `Total` row became a station
with the sum as its capacity, and "Zürich" typed with a combining accent was not the Zürich already known. The first is
now refused by name, and names are compared in one Unicode form. Windows-1252 is refused with advice, because guessing
the code page would misread names silently.

## The manual is a test

`deploy/manual_test.go` takes the commands out of `docs/deploy.md` and `docs/runbook.md` and types them into one shell.
Small scripts stand in for `ssh`, `scp` and `systemctl`; the last runs what the shipped units say. A section of the
runbook with commands that no step tries fails the test. It does not test systemd's sandboxing, or the user `tidegate`.

Its first run failed on the first server. The installer was called `install`, and the page puts its directory on the
`PATH`, so the script called itself in place of the system's. Writing the runbook found another fault: `renew` asked the
cluster for its nodes, which cannot work once the certificates have expired. It now reads only files.
