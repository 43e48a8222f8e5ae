# A proxy that started while another drained could not be replaced

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** It served, but every later `--replace` exited with 1.

**Cause.** A terminating proxy closed its client listener at once, and its control socket only at its exit, up to 5 s later. The next proxy could not bind that.

**Fix.** The control socket closes first.

**Cost.** None.

**Tests.** `TestProxyThatStartsDuringDrainOfPredecessorCanBeReplaced`.
