# Fuzzing through a whole router

## The problem

Most of the mesh's parsers sit behind a neighbour, a session and a sequence number, so random bytes never reach them. A
fuzzer for each parser alone would also miss what valid messages do to the router's state.

## What was chosen

Each of the three fuzzers drives a whole `Router`, under AddressSanitizer and UndefinedBehaviorSanitizer. The harness
aborts on a busy loop, an oversized packet, two writes at once, or a route outside the pool.

- **Mesh.** A router is deterministic. The harness records twelve routers through leases, roams, a split, a conflict, a
  clone and a clean stop. An input replays the start of one router's part, and then supplies packets of its own. The
  recording is made at run time, so it cannot fall behind the wire format.
- **Access and store.** An input can ask for its checksums to be put right, so that mutations get past them.

## What was learnt

The figures are from a busy machine, so the rates are rough.

- **Replaying is slow**: about 110 inputs a second, each with one mutated packet. The replayed packets are now garbled
  too. Four processes had reached 10,455 coverage points in 300 s. With garbling, six reached 11,407 in 240 s, on half
  as many inputs each, and entered two handover parsers that had been missed. The router changed a little between the
  two runs.
- **libFuzzer's entropic schedule** took 54% of the time to load the seeds, so it is off.
- **The one bug found was in state, not in a parser.** Two phones at one router sent from the same unleased address.
  Hosting either one ousted the other, whose frame was still fresh, so it was hosted again at once, and `poll` never
  returned. The access fuzzer found it in about 110,000 inputs. Any two phones could have stopped a router that way.

Babel's route request is still not reached: tidemesh routers do not send one to each other in the recording.
