# A retry got a definite error from a backlog or a small node

## Symptom

Model testers of the clients and of the core saw a marked retry get `write_backlog`, after which its delayed first attempt
committed. The retry of a committed keyed write got `invalid_input` on a node with a smaller memory pool.

## Cause

Both codes were exempt from `outcome_unknown`. But the lookup before a backlog rules out only committed attempts, and the size
check precedes the lookup.

## Fix

[Every error of a retry that its bytes do not determine](retry-denies-effect.md) has that code.

## Test

`neither_a_backlog_nor_the_memory_of_a_node_gives_a_retry_a_definite_error`.
