# The work of a filtered search

## Problem

At a billion rows, a filter that matched a million of them took 1,742 ms of CPU time, against 29 ms without it. The search visited about 600 of 1,000 segments
and scanned every match in them. This entry covers which segments, groups and blocks a filtered search chooses.
