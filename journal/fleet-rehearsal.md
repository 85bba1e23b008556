# Rehearsing four billion rows

## Questions that one machine cannot answer

1. Do 200 one-core machines hold a p99 of 300 ms for ten minutes, with 100 million rows, 2,000 Zipf queries/s and 350 rows/s? An earlier run had
   405 ms, and no stage times ([live-fleet.md](live-fleet.md)). It needs 200 query hosts, and 16 of eight cores for the store and the indexers.
2. What does a row cost to import, in machine time and in disk, once every host is as full as with four billion rows? Do an indexer, a shard
   of the store and a full query node fit on one host? Six hosts of eight cores with 32 million rows each answer that.
3. What do filters on matters and dates, and 7,000 written rows/s, cost at these sizes?
