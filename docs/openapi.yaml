openapi: 3.1.0
info:
  title: pagevec
  version: 0.4.0
  description: >-
    Nearest-neighbor search over object storage, with a subset of turbopuffer's v2 API. docs/api.md is the manual.
    `x-access` is the least access that an operation needs on a node with API keys. A key with `actions` needs one of `x-actions`.
    A key with `filters` gets 403 unless the operation has `x-filtered-keys`. Audit records quote the header `X-Forwarded-User`.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers: [{url: "http://127.0.0.1:7700"}]
security: [{bearer: []}]

paths:
  /v2/namespaces/{namespace}:
    parameters: [$ref: "#/components/parameters/Namespace"]
    post:
      operationId: writeRows
      parameters: [$ref: "#/components/parameters/IdempotencyKey"]
      summary: Upsert and delete rows atomically
      x-access: read-write
      x-actions: [upsert, patch, delete, schema, import]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/WriteRequest"}}}
      responses:
        "200":
          description: The write is durable and visible
          content: {application/json: {schema: {$ref: "#/components/schemas/WriteResponse"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteNamespace
      parameters: [$ref: "#/components/parameters/IdempotencyKey"]
      summary: Delete the namespace, unless it has a snapshot without an expiry
      x-access: read-write
      x-actions: [delete_namespace]
      responses:
        "200":
          description: Without a key and soon after another deletion, a snapshot keeps the rows
          content:
            application/json:
              schema:
                type: object
                required: [status]
                properties: {status: {const: OK}, message: {type: string}, snapshot: {$ref: "#/components/schemas/Snapshot"}}
        default: {$ref: "#/components/responses/Error"}
  /v2/namespaces/{namespace}/query:
    parameters: [$ref: "#/components/parameters/Namespace"]
    post:
      operationId: queryNamespace
      summary: Search, look up, page or count rows
      x-access: read-only
      x-actions: [query]
      x-filtered-keys: true
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - $ref: "#/components/schemas/QueryRequest"
                - $ref: "#/components/schemas/MultiQueryRequest"
      responses:
        "200":
          description: The complete answer at one version
          content: {application/json: {schema: {$ref: "#/components/schemas/QueryResponse"}}}
        default: {$ref: "#/components/responses/Error"}
  /v2/namespaces/{namespace}/metadata:
    parameters: [$ref: "#/components/parameters/Namespace"]
    get:
      operationId: getMetadata
      summary: Describe the namespace
      x-access: read-only
      x-actions: [metadata, import]
      responses:
        "200": {$ref: "#/components/responses/Metadata"}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces:
    get:
      operationId: listNamespaces
      summary: List the namespaces that the key covers
      x-access: read-only
      x-actions: [metadata]
      x-filtered-keys: true
      parameters:
        - $ref: "#/components/parameters/Prefix"
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/PageSize"
      responses:
        "200":
          description: One page of names
          content:
            application/json:
              schema:
                type: object
                required: [namespaces]
                properties:
                  namespaces: {type: array, items: {$ref: "#/components/schemas/ListedNamespace"}}
                  next_cursor: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/metadata:
    parameters: [$ref: "#/components/parameters/Namespace"]
    get:
      operationId: getMetadataV1
      summary: Describe the namespace, for SDKs before version 2
      x-access: read-only
      x-actions: [metadata, import]
      responses:
        "200": {$ref: "#/components/responses/Metadata"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: updateMetadata
      summary: Not supported; always answers 400
      x-access: read-write
      x-actions: [schema]
      responses:
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/schema:
    parameters: [$ref: "#/components/parameters/Namespace"]
    get:
      operationId: getSchema
      summary: Read the schema
      x-access: read-only
      x-actions: [metadata, schema]
      responses:
        "200": {$ref: "#/components/responses/Schema"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: updateSchema
      parameters: [$ref: "#/components/parameters/IdempotencyKey"]
      summary: Add attributes, give them text indexes, or make them unfilterable
      x-access: read-write
      x-actions: [schema]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Schema"}}}
      responses:
        "200": {$ref: "#/components/responses/Schema"}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/versions:
    parameters: [$ref: "#/components/parameters/Namespace"]
    get:
      operationId: listVersions
      summary: List recent index publications with their measured recall
      x-access: read-only
      x-actions: [metadata]
      responses:
        "200":
          description: The current version, and the publications, oldest first
          content:
            application/json:
              schema:
                type: object
                required: [index_version, versions]
                properties:
                  index_version: {type: integer}
                  versions: {type: array, items: {$ref: "#/components/schemas/Publication"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/hint_cache_warm:
    parameters: [$ref: "#/components/parameters/Namespace"]
    get:
      operationId: warmNamespace
      summary: Start loading the namespace into memory
      x-access: read-only
      x-actions: [query]
      x-filtered-keys: true
      parameters:
        - {name: partition_key, in: query, schema: {type: string}, description: "Also load the rows whose partition key has this value"}
      responses:
        "202":
          description: The loading has started
          content:
            application/json:
              schema:
                type: object
                required: [status]
                properties:
                  status: {type: string}
                  message: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/_debug/recall:
    parameters: [$ref: "#/components/parameters/Namespace"]
    post:
      operationId: measureRecall
      summary: Compare the search with exact search
      x-access: read-only
      x-actions: [query]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                num: {type: integer, minimum: 1, maximum: 200, default: 25}
                top_k: {type: integer, minimum: 1, maximum: 1000, default: 10}
                filters: {$ref: "#/components/schemas/Filter"}
                rank_by: {$ref: "#/components/schemas/RankByVector"}
                include_ground_truth: {type: boolean}
      responses:
        "200":
          description: Means over the queries
          content:
            application/json:
              schema:
                type: object
                required: [avg_recall, avg_ann_count, avg_exhaustive_count]
                properties:
                  avg_recall: {type: number}
                  avg_ann_count: {type: number}
                  avg_exhaustive_count: {type: number}
                  ground_truth:
                    type: array
                    items:
                      type: object
                      properties:
                        query_vector: {$ref: "#/components/schemas/Vector"}
                        nearest_neighbors: {type: array, items: {$ref: "#/components/schemas/Row"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/imports:
    parameters: [$ref: "#/components/parameters/Namespace"]
    post:
      operationId: beginImport
      summary: Start a bulk import
      x-access: read-write
      x-actions: [import]
      parameters: [$ref: "#/components/parameters/IdempotencyKey"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                distance_metric: {$ref: "#/components/schemas/Metric"}
                schema: {$ref: "#/components/schemas/Schema"}
                resume_key: {type: string, description: Selects the unfinished import with the same key}
                part_layout:
                  type: integer
                  description: The key selects an uploading import only if that has the same value
                joined_import_ids:
                  type: array
                  items: {type: integer}
                  description: The key selects a committed import among these, also after its publication
      responses:
        "200":
          description: The job
          content:
            application/json:
              schema:
                type: object
                properties:
                  import_id: {type: integer}
                  max_part_bytes: {type: integer, description: The decoded size up to which this node accepts any binary part}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/imports/receipts:
    parameters: [$ref: "#/components/parameters/Namespace"]
    post:
      operationId: findImportReceipts
      summary: Find the receipts of earlier imports by content digest
      x-access: read-only
      x-actions: [metadata, import]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [content_digests]
              properties: {content_digests: {type: array, items: {type: string}}}
      responses:
        "200":
          description: One receipt or null for each digest
          content:
            application/json:
              schema:
                type: object
                properties:
                  receipts:
                    type: array
                    items:
                      type: [object, "null"]
                      properties:
                        version: {type: integer, description: The last commit with this digest}
                        was_discarded: {type: boolean, description: Whether all imports with this digest were cancelled or have failed}
                  wildcard_version: {type: [integer, "null"], description: The version of the receipt that matches any content}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/imports/{job_id}:
    parameters: [$ref: "#/components/parameters/Namespace", $ref: "#/components/parameters/JobId"]
    get:
      operationId: getImport
      summary: Read the progress of an import
      x-access: read-only
      x-actions: [metadata, import]
      responses:
        "200":
          description: The stored parts while uploading; the published version when done
          content:
            application/json:
              schema:
                type: object
                required: [state]
                properties:
                  state: {enum: [uploading, building, done]}
                  parts: {type: array, items: {type: integer}}
                  max_part_bytes: {type: integer, description: The decoded size up to which this node accepts any binary part}
                  progress:
                    type: object
                    description: Absent until the rows are counted, and while no indexer leads the namespace.
                    required: [row_count, partitioned_row_count, built_row_count]
                    properties:
                      row_count: {type: integer}
                      partitioned_row_count: {type: integer}
                      built_row_count: {type: integer}
                  index_version: {type: integer}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelImport
      summary: Cancel an import
      x-access: read-write
      x-actions: [import]
      parameters: [$ref: "#/components/parameters/IdempotencyKey"]
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/imports/{job_id}/parts/{part_index}:
    parameters:
      - $ref: "#/components/parameters/Namespace"
      - $ref: "#/components/parameters/JobId"
      - $ref: "#/components/parameters/PartIndex"
    get:
      operationId: describeImportPart
      summary: Describe a stored part
      x-access: read-only
      x-actions: [metadata, import]
      responses:
        "200":
          description: The part
          content:
            application/json:
              schema:
                type: object
                properties:
                  row_count: {type: integer}
                  digest: {type: [string, "null"], description: The XXH3-128 of the encoded row batch in hexadecimal}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putImportPart
      summary: Upload one part of at most 64 MiB
      x-access: read-write
      x-actions: [import]
      parameters:
        - name: first_id
          in: query
          description: Marks the body as an .npy file and gives its first id. Otherwise the body is JSON or an encoded row batch
          schema: {type: integer, minimum: 0}
      requestBody:
        required: true
        content:
          application/octet-stream: {}
          application/json:
            schema: {type: object, required: [upsert_rows], properties: {upsert_rows: {type: array, items: {type: object}}}}
      responses:
        "200":
          description: The part is stored
          content:
            application/json:
              schema:
                type: object
                required: [status]
                properties:
                  status: {type: string}
                  row_count: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/imports/{job_id}/commit:
    parameters: [$ref: "#/components/parameters/Namespace", $ref: "#/components/parameters/JobId"]
    post:
      operationId: commitImport
      summary: Index and publish parts 0 to part_count - 1
      x-access: read-write
      x-actions: [import]
      parameters: [$ref: "#/components/parameters/IdempotencyKey"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [part_count]
              properties:
                part_count: {type: integer, minimum: 0}
                on_conflict:
                  description: With fail, an id that the namespace already has ends the import without any change
                  type: string
                  enum: [replace, fail]
                  default: replace
                content_digests:
                  type: array
                  items: {type: string}
                  description: The digests that get receipts, as 32 hexadecimal digits. By default, those of the first 256 parts
                reimport_after: {type: integer, description: Confirms a repetition if it is the version of the latest matching receipt}
                distinct_names:
                  type: array
                  items: {type: string}
                  description: Attributes of the import that, if new, must differ from all others in more than case and punctuation
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/imports/{job_id}/schema:
    parameters: [$ref: "#/components/parameters/Namespace", $ref: "#/components/parameters/JobId"]
    post:
      operationId: extendImportSchema
      summary: Declare further attributes of an uploading import
      x-access: read-write
      x-actions: [import]
      parameters: [$ref: "#/components/parameters/IdempotencyKey"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [distance_metric, schema]
              description: The schema must include the types of id and vector
              properties:
                distance_metric: {$ref: "#/components/schemas/Metric"}
                schema: {$ref: "#/components/schemas/Schema"}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/imports/{job_id}/abort:
    parameters: [$ref: "#/components/parameters/Namespace", $ref: "#/components/parameters/JobId"]
    post:
      operationId: abortImport
      summary: Cancel an import unless it is committed
      x-access: read-write
      x-actions: [import]
      parameters: [$ref: "#/components/parameters/IdempotencyKey"]
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/exports:
    parameters: [$ref: "#/components/parameters/Namespace"]
    post:
      operationId: beginExport
      summary: Pin the current version, or that of a snapshot, for export
      x-access: read-write
      x-actions: [export]
      parameters: [$ref: "#/components/parameters/IdempotencyKey"]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                snapshot: {type: string}
                output_key: {type: string, description: Releases the open exports with the same key}
                shares_output: {type: boolean, default: false, description: Keeps those exports}
                omit_description: {type: boolean, default: false, description: The response has only export_id}
      responses:
        "200": {$ref: "#/components/responses/Export"}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/exports/find:
    parameters: [$ref: "#/components/parameters/Namespace"]
    post:
      operationId: findExports
      summary: Find the open exports with an output key
      x-access: read-only
      x-actions: [metadata, export]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [output_key]
              properties: {output_key: {type: string}}
      responses:
        "200":
          description: The ids of the exports
          content: {application/json: {schema: {type: object, properties: {export_ids: {type: array, items: {type: integer}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/exports/{job_id}:
    parameters: [$ref: "#/components/parameters/Namespace", $ref: "#/components/parameters/JobId"]
    get:
      operationId: getExport
      summary: Describe an export
      x-access: read-only
      x-actions: [metadata, export]
      responses:
        "200": {$ref: "#/components/responses/Export"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: finishExport
      summary: Release the pinned version
      x-access: read-write
      x-actions: [export]
      parameters: [$ref: "#/components/parameters/IdempotencyKey"]
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/exports/{job_id}/parts/{part_index}:
    parameters:
      - $ref: "#/components/parameters/Namespace"
      - $ref: "#/components/parameters/JobId"
      - $ref: "#/components/parameters/PartIndex"
    get:
      operationId: getExportPart
      summary: Download one part
      x-access: read-only
      x-actions: [query, export]
      responses:
        "200": {description: An encoded row batch, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/exports/{job_id}/selection:
    parameters: [$ref: "#/components/parameters/Namespace", $ref: "#/components/parameters/JobId"]
    post:
      operationId: describeExportSelection
      summary: Describe the parts of some rows and attributes of an export. It changes nothing
      x-access: read-only
      x-actions: [query, export]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ExportSelection"}}}
      responses:
        "200": {$ref: "#/components/responses/Export"}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/exports/{job_id}/selection/parts/{part_index}:
    parameters:
      - $ref: "#/components/parameters/Namespace"
      - $ref: "#/components/parameters/JobId"
      - $ref: "#/components/parameters/PartIndex"
    post:
      operationId: getExportSelectionPart
      summary: Download one part of a selection
      x-access: read-only
      x-actions: [query, export]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [selection]
              properties:
                selection: {$ref: "#/components/schemas/ExportSelection"}
                since_version: {type: integer, description: The described version of the snapshot. Required with since}
                side: {enum: [target, base], default: target, description: The base is the snapshot of since}
                output: {enum: [rows, digests], default: rows}
                row_indexes: {type: array, items: {type: integer}, description: Ascending. Returns only these rows of the part}
      responses:
        "200":
          description: An encoded row batch, or a hash of the id and one of the content for each row, and an XXH3-64 of those
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/snapshots:
    parameters: [$ref: "#/components/parameters/Namespace"]
    get:
      operationId: listSnapshots
      summary: List the snapshots, oldest first
      x-access: read-only
      x-actions: [metadata, export]
      responses:
        "200":
          description: The snapshots
          content:
            application/json:
              schema: {type: object, properties: {snapshots: {type: array, items: {$ref: "#/components/schemas/Snapshot"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createSnapshot
      parameters: [$ref: "#/components/parameters/IdempotencyKey"]
      summary: Keep the current version until the snapshot is released
      x-access: read-write
      x-actions: [create_snapshot]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              additionalProperties: false
              properties: {name: {type: string, pattern: "^(?![.]|deleted-)[A-Za-z0-9_.-]{1,64}$"}}
      responses:
        "200":
          description: The version that the snapshot keeps
          content:
            application/json:
              schema:
                type: object
                required: [status, index_version]
                properties:
                  status: {const: OK}
                  index_version: {type: integer}
                  name: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/snapshots/{snapshot}:
    parameters: [$ref: "#/components/parameters/Namespace", $ref: "#/components/parameters/Snapshot"]
    delete:
      operationId: releaseSnapshot
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - name: version
          in: query
          description: The index_version of the snapshot. Required without an Idempotency-Key. Another version gets 409
          schema: {type: integer, minimum: 0}
      summary: Release a snapshot
      x-access: admin
      x-actions: [release_snapshot]
      responses:
        "200": {$ref: "#/components/responses/Version"}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/snapshots/{snapshot}/restore:
    parameters: [$ref: "#/components/parameters/Namespace", $ref: "#/components/parameters/Snapshot"]
    post:
      operationId: restoreSnapshot
      parameters: [$ref: "#/components/parameters/IdempotencyKey"]
      summary: Replace the rows and the schema with those of a snapshot
      x-access: admin
      x-actions: [restore_snapshot]
      responses:
        "200": {$ref: "#/components/responses/Version"}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/purge:
    parameters: [$ref: "#/components/parameters/Namespace"]
    get:
      operationId: getPurgeStatus
      summary: Return the progress of the last purge, also after the deletion of the namespace
      x-access: read-only
      x-actions: [metadata, purge]
      responses:
        "200":
          description: The erasure proof, and what blocks it
          content: {application/json: {schema: {$ref: "#/components/schemas/PurgeStatus"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: purgeNamespace
      parameters: [$ref: "#/components/parameters/IdempotencyKey"]
      summary: Start to erase all deleted and overwritten rows, also those of a deleted namespace
      x-access: admin
      x-actions: [purge]
      responses:
        "200":
          description: The purge has started
          content:
            application/json:
              schema:
                type: object
                required: [status, index_version]
                properties:
                  status: {const: OK}
                  index_version: {type: integer}
                  message: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/backup:
    parameters: [$ref: "#/components/parameters/Namespace"]
    get:
      operationId: getBackupStatus
      summary: Describe a namespace, which need not exist, for `pagevec backup` and `pagevec restore` of the same release
      x-access: admin
      x-actions: [admin]
      parameters:
        - {name: check_objects, in: query, schema: {type: boolean, default: false}, description: Fail with 409 if an object with rows of the namespace is lost}
      responses:
        "200":
          description: Its version, its history, its snapshots and the progress of its restore
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: recordBackup
      summary: Record in the namespace that `pagevec backup` of the same release has read it
      x-access: admin
      x-actions: [admin]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, description: "The field mark, with the id of the destination and its generation"}
      responses:
        "200":
          description: The same as getBackupStatus, after the request
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/exports/{job_id}/backup:
    parameters: [$ref: "#/components/parameters/Namespace", $ref: "#/components/parameters/JobId"]
    get:
      operationId: getVersionMetadata
      summary: Describe an exported version for `pagevec backup` of the same release
      x-access: admin
      x-actions: [admin]
      responses:
        "200":
          description: An id of its content, and its import receipts
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/namespaces/{namespace}/restore:
    parameters: [$ref: "#/components/parameters/Namespace"]
    post:
      operationId: changeRestore
      summary: Commit one request of `pagevec restore` of the same release. A repetition has no further effect
      x-access: admin
      x-actions: [admin]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, description: "One of the fields begin, begin_step, add_receipts, add_snapshot and finish"}
      responses:
        "200":
          description: The same as getBackupStatus, after the request
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Describe the nodes and one page of namespaces; needs a key without prefixes
      x-access: read-only
      x-actions: [metrics]
      parameters:
        - $ref: "#/components/parameters/Prefix"
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/PageSize"
        - {name: check_objects, in: query, schema: {type: boolean, default: false}, description: Also report the namespaces with a lost object}
      responses:
        "200":
          description: The cluster as this node sees it
          content: {application/json: {schema: {$ref: "#/components/schemas/ClusterStatus"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes:
    get:
      operationId: listNodes
      summary: Ask every node for its memory use and readiness; needs a key without prefixes
      x-access: read-only
      x-actions: [metrics]
      responses:
        "200":
          description: The nodes that have answered within 5 s
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeList"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/promote:
    post:
      operationId: promoteFleet
      summary: Make the fleet of this node the active one, and fence up to 64 namespaces; needs a key without prefixes. It can be repeated
      x-access: admin
      x-actions: [admin]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                cursor: {type: [string, "null"], description: The previous next_cursor. With it the request only fences}
      responses:
        "200":
          description: The fleet is active
          content:
            application/json:
              schema:
                type: object
                required: [fenced_count, failed_namespaces]
                properties:
                  fenced_count: {type: integer, description: Includes deleted namespaces}
                  failed_namespaces: {type: array, items: {$ref: "#/components/schemas/ListedNamespace"}}
                  next_cursor: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: checkHealth
      summary: Succeed while the process serves requests, and return its node_id and bucket_id
      x-access: public
      security: []
      responses:
        "200":
          description: The identity of the node and of its bucket
          content:
            application/json:
              schema:
                type: object
                required: [status]
                properties:
                  status: {type: string}
                  node_id: {type: string}
                  bucket_id: {type: string}
  /readyz:
    get:
      operationId: checkReadiness
      summary: Succeed once the node has loaded its share of the index, unless it is stopping, is on the smaller side of a partition, or lacks store access or CPU time that other nodes have
      x-access: public
      security: []
      responses:
        "200": {$ref: "#/components/responses/Status"}
        "503": {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Read this node's metrics; needs a key without prefixes
      x-access: read-only
      x-actions: [metrics]
      responses:
        "200":
          description: Prometheus text format
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}

  parameters:
    Namespace: {name: namespace, in: path, required: true, schema: {type: string, pattern: "^[A-Za-z0-9_.-]{1,128}$"}}
    Snapshot: {name: snapshot, in: path, required: true, schema: {type: string}}
    JobId: {name: job_id, in: path, required: true, schema: {type: integer, minimum: 0}}
    PartIndex: {name: part_index, in: path, required: true, schema: {type: integer, minimum: 0}}
    Prefix: {name: prefix, in: query, schema: {type: string}}
    Cursor: {name: cursor, in: query, description: The previous page's next_cursor, schema: {type: string}}
    PageSize: {name: page_size, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: For an hour, a repetition returns the first result and has no further effect
      schema: {type: string, minLength: 1, maxLength: 255}

  responses:
    Status:
      description: Success
      content: {application/json: {schema: {type: object, required: [status], properties: {status: {type: string}}}}}
    Version:
      description: The version that committed the request
      content:
        application/json:
          schema: {type: object, required: [status, index_version], properties: {status: {const: OK}, index_version: {type: integer}}}
    Schema:
      description: The current schema
      content: {application/json: {schema: {$ref: "#/components/schemas/Schema"}}}
    Metadata:
      description: The namespace at its current version
      content: {application/json: {schema: {$ref: "#/components/schemas/Metadata"}}}
    Export:
      description: The pinned version
      content:
        application/json:
          schema:
            type: object
            properties:
              export_id: {type: integer}
              index_version: {type: integer}
              part_count: {type: integer}
              digest_key: {type: string, description: A secret of this export. pagevec export hashes the snapshot's name with it}
              since:
                description: The snapshot of a selection with since
                type: object
                properties: {index_version: {type: integer}, part_count: {type: integer}}
              distance_metric: {$ref: "#/components/schemas/Metric"}
              schema: {$ref: "#/components/schemas/Schema"}
    Error:
      description: A failure. After any code but outcome_unknown, a write has had no effect
      headers:
        Retry-After: {description: Seconds to wait; sent with 429 and 503, schema: {type: integer}}
      content:
        application/json:
          schema:
            type: object
            required: [status, code, error]
            properties:
              status: {const: error}
              error: {type: string}
              code:
                enum: [
                  invalid_input, malformed_json, wrong_json_type, unsupported, unauthorized, forbidden,
                  namespace_not_found, job_not_found, snapshot_not_found, conflict, route_not_found, method_not_allowed, request_timeout,
                  repeated_import, write_discarded, part_mismatch, body_too_large, overloaded, write_backlog, store_throttled, store_unavailable, node_unreachable,
                  deadline_exceeded, version_retired, head_lost, unsupported_format, standby, not_ready, audit_unavailable,
                  outcome_unknown, corrupt_data, internal,
                ]

  schemas:
    RecallAlarm:
      description: A finding of the recall check that did not prevent the publication
      enum: [near_exhaustive_effort, low_out_of_distribution_recall, low_exclusion_recall, null]
    Id:
      oneOf: [{type: integer, minimum: 0}, {type: string, maxLength: 512}]
    Ids: {type: array, items: {$ref: "#/components/schemas/Id"}}
    Metric: {enum: [cosine_distance, euclidean_squared]}
    Vector:
      oneOf:
        - {type: array, items: {type: number}, minItems: 1, maxItems: 4096}
        - {type: string, contentEncoding: base64, description: Little-endian f32 values}
    Value:
      oneOf:
        - {type: [string, number, boolean, "null"]}
        - {type: array, items: {type: [string, number, boolean]}}
    Row:
      type: object
      required: [id]
      properties:
        id: {$ref: "#/components/schemas/Id"}
        vector: {$ref: "#/components/schemas/Vector"}
        $dist: {type: number, readOnly: true}
      additionalProperties: {$ref: "#/components/schemas/Value"}
    Schema:
      type: object
      description: >-
        Types by field name. `id` is uint, uuid or string; `vector` is [D]f32; an attribute is string, int, uint, float,
        bool, uuid or datetime, with the prefix [] for an array.
      additionalProperties:
        oneOf:
          - type: string
          - type: object
            required: [type]
            properties:
              type: {type: string}
              filterable: {type: boolean}
              partition_key: {type: boolean, description: "Also stores the rows by this attribute. false gets 400 once it is enabled, as for the text options"}
              ann: {const: true}
              full_text_search: {oneOf: [type: boolean, $ref: "#/components/schemas/FullTextSearch"]}
              glob: {type: boolean}
              regex: {type: boolean}
    FullTextSearch:
      type: object
      additionalProperties: false
      properties:
        language: {type: string, default: english}
        stemming: {type: boolean, default: false}
        remove_stopwords: {type: boolean, default: false}
        case_sensitive: {type: boolean, default: false}
        ascii_folding: {type: boolean, default: false}
        max_token_length: {type: integer, minimum: 1, maximum: 255, default: 39}
        revision: {type: integer, minimum: 0, maximum: 1, description: "Of the analyzer. By default 1, or that of the existing index"}
        tokenizer: {const: word_v4}
        k1: {const: 1.2}
        b: {const: 0.75}
    ExportSelection:
      type: object
      additionalProperties: false
      properties:
        filters: {$ref: "#/components/schemas/Filter"}
        exclude_attributes: {type: array, items: {type: string}, description: vector is omitted only from digests}
        since: {type: string, description: A snapshot. The parts of both versions then omit rows that are known to be unchanged}
    Filter:
      oneOf:
        - type: array
          prefixItems:
            - type: string
            - enum: [Eq, NotEq, In, NotIn, Lt, Lte, Gt, Gte, Contains, NotContains, ContainsAny, NotContainsAny]
            - $ref: "#/components/schemas/Value"
          minItems: 3
          maxItems: 3
        - type: array
          prefixItems:
            - type: string
            - enum: [ContainsAllTokens, ContainsAnyToken]
            - type: string
            - {type: object, additionalProperties: false, properties: {last_as_prefix: {type: boolean}}}
          minItems: 3
          maxItems: 4
        - type: array
          prefixItems:
            - type: string
            - const: ContainsTokenSequence
            - type: string
            - {type: object, additionalProperties: false, properties: {slop: {type: integer, minimum: 0, maximum: 1000}}}
          minItems: 3
          maxItems: 4
        - type: array
          prefixItems: [{type: string}, {enum: [Glob, NotGlob, IGlob, NotIGlob, Regex]}, {type: string}]
          minItems: 3
          maxItems: 3
        - type: array
          prefixItems: [{enum: [And, Or]}, {type: array, items: {$ref: "#/components/schemas/Filter"}}]
          minItems: 2
          maxItems: 2
        - type: array
          prefixItems: [{const: Not}, {$ref: "#/components/schemas/Filter"}]
          minItems: 2
          maxItems: 2
    RankByVector:
      type: array
      prefixItems: [{const: vector}, {enum: [ANN, kNN]}, {$ref: "#/components/schemas/Vector"}]
      minItems: 3
      maxItems: 3
    RowCount: {type: integer, minimum: 1, maximum: 10000}
    WriteRequest:
      type: object
      additionalProperties: false
      properties:
        upsert_rows: {type: array, items: {allOf: [{$ref: "#/components/schemas/Row"}, {required: [vector]}]}}
        upsert_columns:
          type: object
          required: [id, vector]
          properties:
            id: {$ref: "#/components/schemas/Ids"}
            vector: {type: array, items: {$ref: "#/components/schemas/Vector"}}
          additionalProperties: {type: array, items: {$ref: "#/components/schemas/Value"}}
        deletes: {$ref: "#/components/schemas/Ids"}
        delete_by_filter: {$ref: "#/components/schemas/Filter"}
        delete_by_filter_allow_partial: {type: boolean}
        patch_rows:
          type: array
          maxItems: 50000
          items:
            type: object
            required: [id]
            properties: {id: {$ref: "#/components/schemas/Id"}, vector: false}
            additionalProperties: {$ref: "#/components/schemas/Value"}
        patch_columns:
          type: object
          required: [id]
          properties: {id: {$ref: "#/components/schemas/Ids"}, vector: false}
          additionalProperties: {type: array, items: {$ref: "#/components/schemas/Value"}}
        patch_by_filter:
          type: object
          required: [filters, patch]
          additionalProperties: false
          properties:
            filters: {$ref: "#/components/schemas/Filter"}
            patch:
              type: object
              properties: {id: false, vector: false}
              additionalProperties: {$ref: "#/components/schemas/Value"}
        patch_by_filter_allow_partial: {type: boolean}
        upsert_condition: {$ref: "#/components/schemas/Condition"}
        patch_condition: {$ref: "#/components/schemas/Condition"}
        delete_condition: {$ref: "#/components/schemas/Condition"}
        distance_metric: {$ref: "#/components/schemas/Metric"}
        schema: {$ref: "#/components/schemas/Schema"}
        return_affected_ids: {type: boolean}
        copy_from_namespace:
          description: Copies that namespace into this empty one. Excludes every other field
          oneOf:
            - type: string
            - {type: object, required: [source_namespace], additionalProperties: false, properties: {source_namespace: {type: string}}}
        source_namespace: {type: string, description: The same as copy_from_namespace}
        create_namespace: {type: boolean}
        disable_backpressure: {type: boolean}
    Condition:
      description: 'A filter on the stored row, in which an operand can also be {"$ref_new": name}: the written value of that attribute.'
      type: array
      minItems: 2
      maxItems: 3
    WriteResponse:
      type: object
      required: [status, message, index_version, rows_affected, billing]
      properties:
        status: {const: OK}
        message: {type: string}
        index_version: {type: integer}
        rows_affected: {type: integer}
        rows_upserted: {type: integer}
        rows_patched: {type: integer}
        rows_deleted: {type: integer}
        rows_remaining: {type: boolean, description: Whether delete_by_filter or patch_by_filter has left matching rows.}
        upserted_ids: {$ref: "#/components/schemas/Ids"}
        patched_ids: {$ref: "#/components/schemas/Ids"}
        deleted_ids:
          $ref: "#/components/schemas/Ids"
          description: Omitted, with a note in message, if the matches of delete_by_filter were lost with a committer
        billing: {type: object, properties: {billable_logical_bytes_written: {type: integer}}}
        performance: {type: object, properties: {server_total_ms: {type: integer}}}
    QueryRequest:
      type: object
      additionalProperties: false
      properties:
        rank_by:
          oneOf:
            - $ref: "#/components/schemas/RankByVector"
            - $ref: "#/components/schemas/RankByText"
            - $ref: "#/components/schemas/SortKey"
            - {type: array, items: {$ref: "#/components/schemas/SortKey"}, minItems: 1, maxItems: 8}
        top_k: {$ref: "#/components/schemas/RowCount"}
        limit:
          oneOf:
            - $ref: "#/components/schemas/RowCount"
            - type: object
              required: [total]
              additionalProperties: false
              properties:
                total: {$ref: "#/components/schemas/RowCount"}
                per:
                  type: object
                  required: [attributes, limit]
                  additionalProperties: false
                  properties:
                    attributes: {type: array, items: {type: string}, minItems: 1, maxItems: 8}
                    limit: {$ref: "#/components/schemas/RowCount"}
        offset: {type: integer, minimum: 0}
        cursor: {type: string, description: "The next_cursor of the previous page. Excludes offset, aggregate_by and rerank_by"}
        filters: {$ref: "#/components/schemas/Filter"}
        include_attributes: {oneOf: [{type: boolean}, {type: array, items: {type: string}}]}
        exclude_attributes: {type: array, items: {type: string}}
        vector_encoding: {enum: [float, base64]}
        aggregate_by: {type: object, additionalProperties: {const: [Count]}}
        group_by:
          type: array
          maxItems: 8
          items:
            oneOf:
              - {type: string}
              - type: object
                minProperties: 1
                maxProperties: 1
                additionalProperties: {type: array, prefixItems: [{const: ForEachUnique}, {type: string}], minItems: 2, maxItems: 2}
        max_distance: {type: number, minimum: 0}
        consistency:
          type: object
          additionalProperties: false
          properties:
            level: {enum: [strong, eventual], default: strong}
            max_staleness_seconds:
              description: Only with `eventual`. The query can miss the writes of this many seconds
              type: integer
              minimum: 0
              maximum: 60
              default: 10
        distance_metric: {$ref: "#/components/schemas/Metric"}
        recall_target: {type: number, exclusiveMinimum: 0, maximum: 1}
        snapshot: {type: string, description: Reads this snapshot instead of the current version}
        strategy: {enum: [look_ahead, beam, exhaustive]}
    SortKey: {type: array, prefixItems: [{type: string}, {enum: [asc, desc]}], minItems: 2, maxItems: 2}
    RankByText:
      type: array
      minItems: 2
      oneOf:
        - prefixItems: [{type: string}, {const: BM25}, {type: string}, {type: object, additionalProperties: false, properties: {last_as_prefix: {type: boolean}}}]
          minItems: 3
          maxItems: 4
        - prefixItems: [{enum: [Sum, Max]}, {type: array, items: {$ref: "#/components/schemas/RankByText"}, minItems: 1}]
          maxItems: 2
        - prefixItems: [{const: Product}, {type: number, minimum: 0}, {$ref: "#/components/schemas/RankByText"}]
          minItems: 3
          maxItems: 3
        - prefixItems: [{const: Product}, {$ref: "#/components/schemas/RankByText"}, {type: number, minimum: 0}]
          minItems: 3
          maxItems: 3
    MultiQueryRequest:
      type: object
      required: [queries]
      additionalProperties: false
      properties:
        queries: {type: array, items: {$ref: "#/components/schemas/QueryRequest"}, minItems: 1, maxItems: 16}
        rerank_by:
          description: Merges the rows of all queries into one result, by reciprocal rank fusion
          type: array
          minItems: 1
          maxItems: 2
          prefixItems:
            - const: RRF
            - type: object
              additionalProperties: false
              properties:
                rank_constant: {type: integer, minimum: 1, default: 60}
                weights: {type: array, items: {type: number, exclusiveMinimum: 0}}
        limit:
          description: Of the merged rows. Needs rerank_by
          oneOf:
            - $ref: "#/components/schemas/RowCount"
            - {type: object, required: [total], additionalProperties: false, properties: {total: {$ref: "#/components/schemas/RowCount"}}}
        offset: {type: integer, minimum: 0, description: Of the merged rows. Needs rerank_by}
        vector_encoding: {enum: [float, base64]}
        consistency: {$ref: "#/components/schemas/QueryRequest/properties/consistency"}
        snapshot: {type: string}
    QueryResult:
      type: object
      properties:
        rows: {type: array, items: {$ref: "#/components/schemas/Row"}}
        next_cursor: {type: string, description: "Present if rows is a full page, which further rows may follow"}
        aggregations: {type: object, additionalProperties: {type: integer}}
        aggregation_groups: {type: array, items: {type: object}}
    QueryResponse:
      $ref: "#/components/schemas/QueryResult"
      required: [index_version, performance, billing]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/QueryResult"}}
        index_version: {type: integer}
        performance:
          type: object
          properties:
            approx_namespace_size: {type: integer}
            cache_hit_ratio: {type: number}
            cache_temperature: {enum: [hot, cold]}
            exhaustive_search_count: {type: integer}
            query_execution_ms: {type: integer}
            server_total_ms: {type: integer}
            stage_ms:
              type: object
              description: Disjoint parts of the time at the node.
              properties:
                queue: {type: number}
                version_check: {type: number}
                version_load: {type: number}
                search: {type: number}
                subquery: {type: number}
                read: {type: number}
            store_reads: {type: integer}
            store_read_bytes: {type: integer}
            read_rounds: {type: integer}
            scanned_code_count: {type: integer}
        billing:
          type: object
          properties:
            billable_logical_bytes_queried: {type: integer}
            billable_logical_bytes_returned: {type: integer}
    Metadata:
      type: object
      properties:
        approx_logical_bytes: {type: integer}
        approx_row_count: {type: integer}
        created_at: {type: string, format: date-time}
        updated_at: {type: string, format: date-time}
        schema: {$ref: "#/components/schemas/Schema"}
        distance_metric: {$ref: "#/components/schemas/Metric"}
        encryption: {const: {mode: default}}
        index:
          type: object
          required: [status]
          properties:
            status: {enum: [up-to-date, updating]}
            unindexed_bytes: {type: integer}
            unindexed_rows: {type: integer}
            unconverted_rows: {type: integer, description: "Only with a partition key: the rows that its layout lacks so far"}
        index_version: {type: integer}
        run_count: {type: integer}
        code_bits: {type: [number, "null"], description: Mean bits per dimension of the codes in memory}
        is_settled: {type: boolean, description: "Indexing, compaction and garbage collection have nothing to do now"}
        open_import_ids: {type: array, items: {type: integer}}
        open_export_ids: {type: array, items: {type: integer}}
        erased_through_version: {type: integer, description: No object holds a row that was deleted or overwritten up to this version}
        purge: {$ref: "#/components/schemas/PurgeStatus"}
    PurgeStatus:
      type: object
      properties:
        requested_version: {type: integer, description: "The version of the last purge, or 0"}
        erased_through_version: {type: integer, description: No object holds a row that was deleted or overwritten up to this version}
        finish_time: {type: [string, "null"], format: date-time, description: When erased_through_version reached requested_version}
        phase: {type: [string, "null"], enum: [flushing, rewriting, importing, collecting, null], description: "The first phase of a pending purge that has work left. The metadata of a namespace omits it"}
        remaining_rows: {type: [integer, "null"], description: "The live rows of the runs that a pending purge must still rewrite. The metadata of a namespace omits it"}
        blocking_snapshots: {type: array, items: {type: string}}
        blocking_export_ids: {type: array, items: {type: integer}}
        blocking_import_ids: {type: array, items: {type: integer}}
        blocking_nodes: {type: array, items: {type: string}, description: "The paused or superseded nodes for which a pending purge waits. The metadata of a namespace omits it"}
        is_collection_failing: {type: boolean, description: "Whether a pending purge waits because deletions fail. The metadata of a namespace omits it"}
        bucket_retention: {type: [string, "null"], description: "Why the purge has no proof, if the bucket retains deleted objects"}
    Snapshot:
      type: object
      properties:
        name: {type: string}
        index_version: {type: integer}
        original_index_version: {type: [integer, "null"], description: "After a restore from a backup, its first index_version"}
        created_at: {type: string, format: date-time}
        expires_at: {type: [string, "null"], format: date-time, description: Set for the snapshot of a namespace deletion}
    Publication:
      type: object
      properties:
        index_version: {type: integer}
        published_at: {type: string, format: date-time}
        kind: {enum: [flush, compaction, import, placement, restore, validation]}
        recall: {type: [number, "null"], description: "Recall@10 measured before the publication, or null for an index without rows"}
        probe_count: {type: integer, description: Queries behind that measurement}
        mean_query_recall: {type: [number, "null"], description: "Recall@10 of means of eight rows, if it was measured"}
        perturbed_query_recall: {type: [number, "null"], description: "Recall@10 of rows with added noise, if it was measured"}
        exclusion_query_recall: {type: [number, "null"], description: "Recall@10 of rows with a filter that excludes their 200 nearest rows or with a selective one, whichever is lower, if it was measured"}
        partition_query_recall: {type: [number, "null"], description: "Recall@10 of rows within one value of the partition key, if it was measured"}
        max_extra_effort: {type: integer, description: The effort that a query unlike the rows can gain}
        alarm: {$ref: "#/components/schemas/RecallAlarm"}
        effort: {type: integer, description: Search width level that the measurement selected}
        run_count: {type: integer}
        row_count: {type: integer}
    ListedNamespace:
      type: object
      required: [id]
      properties:
        id: {type: string}
        code: {type: string, description: The error code if the namespace cannot be read}
        error: {type: string}
    NodeList:
      type: object
      properties:
        nodes:
          type: array
          items:
            type: object
            properties:
              id: {type: string}
              unready_cause: {type: [string, "null"]}
              index_memory_bytes: {type: integer}
              memory_pool_bytes: {type: integer}
              memory_pool_used_bytes: {type: integer}
              assigned_segment_count: {type: integer}
              missing_segment_count: {type: integer, description: Assigned segments that are not in memory}
              capacity_used_ratio: {type: number, description: As in the status that this node returns}
              process:
                type: object
                properties:
                  resident_bytes: {type: integer}
                  memory_limit_bytes: {type: integer, description: Memory of the machine or limit of the cgroup}
                  cpu_time_ms: {type: integer}
                  start_time_seconds: {type: integer}
                  descriptor_count: {type: integer}
                  max_descriptor_count: {type: integer}
    ClusterStatus:
      type: object
      properties:
        version: {type: string, description: Release of the answering node}
        capacity_used_ratio: {type: number, description: Fraction of the usable memory of the query nodes that one replica of the namespaces active on the answering node needs with the narrowest codes}
        bucket_retention: {type: [string, "null"], description: "Why no purge gets a proof, if the bucket is known to retain deleted objects"}
        excluded_addresses: {type: array, items: {type: string}, description: HTTP addresses of other running nodes that a network partition excludes}
        index_memory_bytes: {type: integer, description: Index data in the memory of the answering node}
        members:
          type: array
          items:
            type: object
            properties:
              id: {type: string}
              role: {enum: [query, indexer, all]}
              state: {enum: [joining, warming, active, leaving]}
              http_address: {type: string}
              rpc_address: {type: string}
              memory_bytes: {type: integer}
        namespaces:
          type: array
          items:
            type: object
            properties:
              id: {type: string}
              index_version: {type: integer}
              dimension: {type: integer}
              approx_row_count: {type: integer}
              unindexed_rows: {type: integer}
              unindexed_bytes: {type: integer}
              run_count: {type: integer}
              unconverted_rows: {type: integer, description: Rows that are yet to be converted from an older format or for a new partition key}
              code_bits: {type: [number, "null"], description: Mean bits per dimension of the codes in memory}
              is_settled: {type: boolean}
              recall: {type: [number, "null"]}
              recall_alarm: {$ref: "#/components/schemas/RecallAlarm"}
              committer: {type: string, description: HTTP address of the node that commits writes}
              health:
                type: object
                description: The values of the namespace's gauges in /metrics
                properties:
                  publication_age_seconds: {type: [integer, "null"]}
                  log_fill_ratio: {type: number}
                  backlog_age_seconds: {type: integer}
                  min_replica_count: {type: [integer, "null"]}
                  target_replica_count: {type: integer}
                  pending_erasure_row_count: {type: integer}
                  pending_erasure_age_seconds: {type: integer}
                  erasure_deadline_seconds: {type: integer}
                  is_purge_pending: {type: boolean}
                  is_purge_blocked: {type: boolean}
        failed_namespaces: {type: array, items: {$ref: "#/components/schemas/ListedNamespace"}}
        fleet: {type: [string, "null"], description: The value of --fleet-name. The first fleet of a bucket has none}
        protocol_version: {type: integer, description: That of the answering node}
        is_standby: {type: boolean, description: Whether the fleet only reads}
        next_cursor: {type: string}
