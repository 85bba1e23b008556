# Stock clients

The API copies a subset of turbopuffer's, so that existing clients work unchanged. Each ran against `pagevec dev` on loopback with a
dummy key. The vendor's service was never contacted, so equal behavior is inferred from the clients alone.

| Client | What ran | Result |
|---|---|---|
| `turbopuffer` 3.1.0 (Python) | `tests/python`, sync and async | Passes |
| `@turbopuffer/turbopuffer` 2.8.0 | Row and column writes, filtered search, paging, deletes, count, metadata, schema, recall, warming, listing and namespace deletion, with and without gzip | No failure; a patch got the intended 400 |
| `langchain-turbopuffer` 0.2.0 with SDK 1.21.0 | Adding documents, search with scores and filters, the async retriever, get and delete by id | Works, apart from the findings below |
| VectorDBBench | A custom case from local files: 50,000 real 768-d rows, 200 queries, k = 100, `brief` store | Completes: recall 0.999, serial p99 103 ms, load in 33 s. The machine was overloaded, so these are not performance figures |

## Findings

- A delete sent to a missing namespace got 400 with a message about schemas. It now gets 404, like a query. The existence check
  runs only after the write has failed, so a successful delete does not pay for it.
- LangChain declares no schema, so its text is filterable and limited to 4 KiB; a chunk of 15 kB got 400. Making long strings
  unfilterable automatically would let one row break existing filters. The limit stays, and docs/api.md names the remedy.
- JavaScript prints 1.0 as 1, so a float attribute whose first values are whole numbers is inferred as `int`. The run passed only
  because a later row of the same batch had a fraction. docs/api.md says to declare it.
- VectorDBBench always sends `disable_backpressure`. Ignoring it is against the API's rule, and obeying it would unbound the log.
  `true` therefore makes the node wait for indexing, for up to 25 s, instead of refusing at once.
- VectorDBBench passes a region, which the SDK accepts only if the base URL contains `{region}`.

The SDKs repeat a write after a broken connection and send no idempotency key, and the first conclusion was that the server
cannot recognize the repeat. That was wrong: they send a retry count, which [idempotency.md](idempotency.md) uses.
