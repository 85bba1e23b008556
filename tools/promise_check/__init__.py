"""Black-box check of pagevec's guarantees under load and faults. See docs/guarantees.md."""

import os

# The threads of OpenBLAS spin while they wait for each other, which slows the small products of a check on a busy machine.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
