// Text filters, BM25 and rank fusion through the unmodified TypeScript SDK. PAGEVEC_BINARY names the executable.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { createInterface } from "node:readline";
import { after, test } from "node:test";

import { BadRequestError, Turbopuffer } from "@turbopuffer/turbopuffer";
import type { Filter, RankByText, Row } from "@turbopuffer/turbopuffer/resources";

const server = spawn(
  process.env.PAGEVEC_BINARY ?? "../../target/debug/pagevec",
  ["dev", "--port=0", "--query-nodes=1", "--profile=instant"],
  { stdio: ["ignore", "pipe", "inherit"], env: { ...process.env, PAGEVEC_THREADS: "2" } },
);
after(() => server.kill());
const client = new Turbopuffer({ baseURL: await readBaseUrl(), region: null, apiKey: "test", maxRetries: 0 });

async function readBaseUrl(): Promise<string> {
  let url: string | undefined;
  for await (const line of createInterface(server.stdout)) {
    url ??= line.match(/^query node.*(http:\/\/127\.0\.0\.1:\d+)/)?.[1];
    if (line.startsWith("ready")) break;
  }
  return url ?? assert.fail("pagevec dev printed no query node");
}

async function createNamespace() {
  const namespace = client.namespace(randomUUID());
  await namespace.write({
    upsert_rows: [
      { id: 1, vector: [1, 0], text: "Müller made late payments", path: "mail/a.eml" },
      { id: 2, vector: [2, 0], text: "payments, very late payments", path: "mail/B.EML" },
      { id: 3, vector: [3, 0], text: "water damaged the roof", path: "scan/17.pdf" },
    ],
    distance_metric: "euclidean_squared",
    schema: {
      text: { type: "string", full_text_search: { stemming: true } },
      path: { type: "string", glob: true, regex: true },
    },
  });
  return namespace;
}

function assertScores(rows: Row[] | undefined, expected: [number, number][]) {
  const formatScore = (score: number) => score.toPrecision(5);
  assert.deepEqual(
    rows?.map((row) => [row.id, formatScore(row.$dist!)]),
    expected.map(([id, score]) => [id, formatScore(score)]),
  );
}

test("each text filter selects and counts its rows", async () => {
  const namespace = await createNamespace();
  const cases: [Filter, number[]][] = [
    [["text", "ContainsAllTokens", "payment müller"], [1]],
    [["text", "ContainsAllTokens", "late ver", { last_as_prefix: true }], [2]],
    [["text", "ContainsAnyToken", "roof MÜLLER"], [1, 3]],
    [["text", "ContainsTokenSequence", "very late"], [2]],
    // The SDK's types lack the option `slop`.
    [["text", "ContainsTokenSequence", "made payments", { slop: 1 }] as unknown as Filter, [1]],
    [["path", "Glob", "*.eml"], [1]],
    [["path", "NotGlob", "*.eml"], [2, 3]],
    [["path", "IGlob", "*.eml"], [1, 2]],
    [["path", "NotIGlob", "*.eml"], [3]],
    [["path", "Regex", "\\d+"], [3]],
  ];
  for (const [filters, expectedIds] of cases) {
    const { rows } = await namespace.query({ filters, rank_by: ["id", "asc"], top_k: 9 });
    assert.deepEqual(rows?.map((row) => row.id), expectedIds, JSON.stringify(filters));
    const { aggregations } = await namespace.query({ filters, aggregate_by: { count: ["Count"] } });
    assert.deepEqual(aggregations, { count: expectedIds.length });
  }
});

test("text filters decide patches, deletes and conditions", async () => {
  const namespace = await createNamespace();
  await namespace.write({ patch_by_filter: { filters: ["path", "Regex", "pdf$"], patch: { text: "late roof" } } });
  await namespace.write({ deletes: [1, 2], delete_condition: ["text", "ContainsAnyToken", "very"] });
  await namespace.write({ delete_by_filter: ["text", "ContainsTokenSequence", "late payment"] });
  const { rows } = await namespace.query({ rank_by: ["id", "asc"], top_k: 9, include_attributes: ["text"] });
  assert.deepEqual(rows, [{ id: 3, text: "late roof" }]);
});

test("BM25 clauses combine with Sum, Max and Product", async () => {
  const namespace = await createNamespace();
  const searchRows = async (rank_by: RankByText) => (await namespace.query({ rank_by, top_k: 9 })).rows;
  // All texts have 4 tokens, so a single occurrence scores the rarity of its term.
  const lateScore = Math.log(1 + 1.5 / 2.5);
  const veryScore = Math.log(1 + 2.5 / 1.5);
  const late: RankByText = ["text", "BM25", "late"];
  const very: RankByText = ["Product", 3, ["text", "BM25", "very"]];
  assertScores(await searchRows(late), [[1, lateScore], [2, lateScore]]);
  assertScores(await searchRows(["Sum", [late, very]]), [[2, lateScore + 3 * veryScore], [1, lateScore]]);
  assertScores(await searchRows(["Max", [late, very]]), [[2, 3 * veryScore], [1, lateScore]]);
  await assert.rejects(searchRows(["path", "BM25", "mail"]), BadRequestError);
});

test("RRF merges a vector search and a keyword search", async () => {
  const namespace = await createNamespace();
  const { results } = await namespace.multiQuery({
    queries: [
      { rank_by: ["vector", "ANN", [3, 0]], top_k: 2 },
      { rank_by: ["text", "BM25", "payments"], top_k: 2 },
    ],
    rerank_by: ["RRF", { rank_constant: 1, weights: [1, 3] }],
    limit: 2,
  });
  assertScores(results[0].rows, [[2, 1 / 3 + 3 / 2], [1, 3 / 3]]);
});
