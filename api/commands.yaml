# The routes that only `touchline backup` and `touchline restart` use.
paths:
  /v1/backup:
    post:
      <<: &at_edges
        tags: [commands]
        x-served-by: [edge]
        security: [{ operator: [] }]
      operationId: copyLedger
      summary: Make a copy of the edge's ledger
      responses:
        <<: &refusals
          "401": { $ref: "#/components/responses/Unauthorised" }
          "404": { $ref: "#/components/responses/NotFound" }
          "503": { $ref: "#/components/responses/Unavailable" }
          default: { $ref: "#/components/responses/Problem" }
        "201":
          description: The copy, which is kept for 30 s after its last use
          content:
            application/json:
              schema:
                type: object
                required: [copy, node, bytes, store]
                properties:
                  copy: { type: string }
                  node: { type: string }
                  bytes: { type: integer }
                  store: { type: string }

  /v1/backup/{copy}/{offset}:
    parameters:
      - { name: copy, in: path, required: true, schema: { type: string } }
      - { name: offset, in: path, required: true, schema: { type: integer } }
    get:
      <<: *at_edges
      operationId: readLedgerCopy
      summary: Read up to 1 MiB of that copy
      responses: &bytes
        <<: *refusals
        "200":
          description: The bytes
          content: { application/octet-stream: {} }

  /v1/backup/keys/{folder}:
    parameters:
      - { name: folder, in: path, required: true, schema: { enum: [feed, map, totals] } }
    get:
      <<: &at_origins { <<: *at_edges, x-served-by: [origin] }
      operationId: readRecords
      summary: Read a page of etcd's records
      parameters:
        - { name: revision, in: query, schema: { type: integer }, description: "That of the first page" }
        - { name: after, in: query, schema: { type: string }, description: "Lists the keys after this one." }
        - { name: before, in: query, schema: { type: string }, description: "Lists the keys before this one." }
      responses:
        <<: *refusals
        "200":
          description: The records, in base64url
          content:
            application/json:
              schema:
                type: object
                required: [cluster, store, revision, last, keys]
                properties:
                  cluster: { type: string }
                  store: { type: string }
                  revision: { type: integer }
                  last: { type: boolean }
                  keys: { type: object, additionalProperties: { type: string } }

  /v1/backup/blobs/{hash}:
    parameters:
      - &hash { name: hash, in: path, required: true, schema: { type: string, pattern: "^[0-9a-f]+$" } }
    get: { <<: *at_origins, operationId: readBlob, summary: Read a segment or an image, responses: *bytes }

  /v1/backup/blobs/{match_id}/{page}/{hash}:
    parameters:
      - { name: match_id, in: path, required: true, schema: { type: integer } }
      - { name: page, in: path, required: true, schema: { type: integer } }
      - *hash
    get: { <<: *at_origins, operationId: readArchivedBlob, summary: Read one from the archive, responses: *bytes }

  /v1/backup/revocations/{page}:
    parameters:
      - { name: page, in: path, required: true, schema: { type: string, pattern: "^[0-9a-f]+$" } }
    get:
      <<: *at_origins
      operationId: readRevocations
      summary: Read a page of the list of revocations
      responses:
        <<: *refusals
        "200":
          description: The page, in base64url
          content: { application/json: { schema: { type: object, required: [page], properties: { page: { type: string } } } } }

  /v1/restart:
    get:
      <<: *at_origins
      operationId: getRestartLease
      summary: See who is restarting the cluster
      responses: &lease
        <<: *refusals
        "200":
          description: The lease
          content:
            application/json:
              schema:
                type: object
                required: [holder, version, written]
                properties: { holder: { type: string }, version: { type: integer }, written: { type: boolean } }
    put:
      <<: *at_origins
      operationId: setRestartLease
      summary: Take, renew or give up that lease
      parameters:
        - { name: after, in: query, required: true, schema: { type: integer }, description: "Its `version`" }
      requestBody: { content: { text/plain: { schema: { type: string, maxLength: 8192 } } } }
      responses: *lease
