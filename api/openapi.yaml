openapi: 3.0.3
info:
  title: Verdict
  version: "1"
  license: {name: Apache-2.0, url: "https://www.apache.org/licenses/LICENSE-2.0"}
  description: |
    Named write-once slots. Every node answers for every slot. The same port serves gRPC; see `verdict/v1/verdict.proto`.

    Every error is `application/problem+json` with `Cache-Control: no-store`. Tell errors apart by their `type`:
    a 404 means "undecided" only if its type says so.

    Every answer names its cluster in the header `Verdict-Cluster`. Take none that names another, or none at all.
    A request with that header gets 421 from any other cluster, and changes nothing.

    A node that runs with `--tls` wants a bearer token or a client certificate; any other ignores them. Slots need a right
    to their prefix. `/metrics`, `/v1/cluster` and `/v1/placement` take any valid credential, the probes and `/status` none,
    `/v1/status` and `/v1/overview` the right to observe, and the rest an administrator's. See `docs/security.md`.
security: [{token: []}, {}]
servers:
  - {url: "http://127.0.0.1:7400", description: verdict dev}

paths:
  /v1/slots/{name}:
    parameters:
      - name: name
        in: path
        required: true
        description: |
          1 to 512 bytes of UTF-8 without control characters, percent-encoded where a URL needs it.
          It is decoded once and never cleaned: `a%2Fb` is `a/b`, and `a//b` is another slot.
        schema: {type: string, minLength: 1, maxLength: 512}
        example: batch/42/owner
      - name: Verdict-Slot
        in: header
        description: |
          The name's bytes again, in unpadded base64url. If a proxy has rewritten the path,
          the request gets 400 and changes nothing. A name with an empty or a dot segment,
          such as `a//b`, `a/` or `a/../b`, gets 400 without this header.
        schema: {type: string}
      - $ref: "#/components/parameters/Timeout"
    put:
      operationId: propose
      summary: Propose a value, and be told the slot's one decision
      description: |
        Exactly one proposal wins a slot, even when several carry the same value.
        After a 429, a 503 or a broken connection the proposal may still win: ask again with the same key.
        A request with a query, `Content-Range` or `Content-Encoding` gets 400.
      parameters:
        - name: If-None-Match
          in: header
          description: With `*`, a proposal that lost gets 412 in place of 200.
          schema: {type: string, enum: ["*"]}
        - name: Idempotency-Key
          in: header
          description: |
            Names the proposal. A retry with the winner's key and value gets 201 again, from any node, for ever;
            the winner's key with another value gets 200. A request without a key is a proposal of its own.
            Draw a new key for each attempt, and reuse it only to retry that attempt: all who share a key and value get 201.
            With TLS, each identity has keys of its own.
          schema: {type: string, maxLength: 128}
      requestBody:
        description: |
          The proposed value, 0 to 64 KiB of any bytes, taken as they are. A JSON string that is sent as
          `application/json` gets 400, since its quotes would be stored. A client that can only
          speak JSON should use `/v2/batch`.
        content:
          application/octet-stream:
            schema: {$ref: "#/components/schemas/Value"}
      responses:
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "201": {$ref: "#/components/responses/Won"}
        "200": {$ref: "#/components/responses/Decided"}
        "412": {$ref: "#/components/responses/Decided"}
        "410": {$ref: "#/components/responses/Gone"}
        "400": {$ref: "#/components/responses/Invalid"}
        "413": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: read
      summary: Read a slot's decision
      parameters:
        - name: wait
          in: query
          description: How long to wait for a decision before saying 404. A number and its unit, up to 24h.
          schema: {type: string}
          example: 5s
      responses:
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200": {$ref: "#/components/responses/Decided"}
        "404": {$ref: "#/components/responses/Undecided"}
        "410": {$ref: "#/components/responses/Gone"}
        "400": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/chains/{name}:
    parameters:
      - {name: name, in: path, required: true, description: "As that of a slot.", schema: {type: string, minLength: 1, maxLength: 512}, example: invoices/2027}
      - {name: Verdict-Slot, in: header, description: "The name again, as for a slot.", schema: {type: string}}
      - $ref: "#/components/parameters/Timeout"
    post:
      operationId: append
      summary: Add an entry to a chain, and be told its number
      description: |
        Numbers run from 1, without gaps. After a 429, a 503 or a broken connection the entry may be in the chain, now or later:
        ask again with the same key. See `docs/chains.md`.
      parameters:
        - {name: after, in: query, description: "Append only if the head has this number, which is 0 for an empty chain.", schema: {type: integer, minimum: 0}}
        - name: Idempotency-Key
          in: header
          description: With the same value it gets the same number again, or 410 once that entry is trimmed. A request without a key is an append of its own.
          schema: {type: string, maxLength: 128}
      requestBody:
        content:
          application/octet-stream:
            schema: {$ref: "#/components/schemas/Value"}
      responses:
        "201":
          description: The entry is in the chain.
          content:
            application/json: {schema: {type: object, required: [number], properties: {number: {type: integer}}}}
        "409": {$ref: "#/components/responses/NotHead"}
        "422":
          description: The key has an entry with another value, or of another identity. Nothing was appended.
          content:
            application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
        "413": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "400": {$ref: "#/components/responses/Invalid"}
        "410": {$ref: "#/components/responses/Gone"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: readChain
      summary: Read a chain's head, or with `from` some consecutive entries
      description: Both are linearizable. An entry that is trimmed gets 410, and so does a wait for one that a seal rules out.
      parameters:
        - {name: from, in: query, description: "The first entry to give, or 0 for the oldest that is kept.", schema: {type: integer, minimum: 0}}
        - {name: limit, in: query, description: "With `from`, the most entries to give. A page also ends at 1,000, or after 256 KiB.", schema: {type: integer, minimum: 1}}
        - {name: wait, in: query, description: "With `from`, how long to wait if there is no such entry yet.", schema: {type: string}, example: 5s}
      responses:
        "200":
          description: The head, or with `from` the entries, of which there are none if the head is before it.
          content:
            application/json:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/Entry"
                  - {type: object, required: [entries], properties: {entries: {type: array, items: {$ref: "#/components/schemas/Entry"}}}}
        "404": {$ref: "#/components/responses/Undecided"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "400": {$ref: "#/components/responses/Invalid"}
        "410": {$ref: "#/components/responses/Gone"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: trim
      summary: Delete a chain's old entries for good, as an administrator
      description: After a 503 the trim may be under way. Ask again to wait for it.
      parameters:
        - {name: before, in: query, required: true, description: "This entry and all later ones are kept. It must exist.", schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: The entries before `first` are gone. Those that were appended together with `before` are kept.
          content:
            application/json: {schema: {type: object, required: [first], properties: {first: {type: integer}}}}
        "409": {$ref: "#/components/responses/NotHead"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "400": {$ref: "#/components/responses/Invalid"}
        "410": {$ref: "#/components/responses/Gone"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/once/{name}:
    parameters:
      - {name: name, in: path, required: true, description: "As that of a slot, in up to 480 bytes.", schema: {type: string, minLength: 1, maxLength: 480}, example: payment/1042}
      - {name: Verdict-Slot, in: header, description: "The name again, as for a slot.", schema: {type: string}}
      - $ref: "#/components/parameters/Timeout"
    post:
      operationId: beginRun
      summary: Claim a name in order to run its action, or be told how its run stands
      description: Run the action only after a 201, and then end the run with a PUT. See `docs/once.md`.
      parameters:
        - {name: token, in: query, description: "Drawn at random for each call, and kept for its retries. Whoever repeats it is told to run again. Without one, a lost answer leaves the name in progress.", schema: {$ref: "#/components/schemas/Token"}}
        - $ref: "#/components/parameters/Fingerprint"
        - {name: owner, in: query, description: "Who calls, for people to read. It is cut to 96 bytes.", schema: {type: string}}
        - {name: take_over, in: query, description: "Supersede the run with this fencing number, if it is still open.", schema: {type: integer, minimum: 1}}
        - $ref: "#/components/parameters/TakeOverAfter"
        - {name: heartbeat, in: query, description: "ID.NUMBER. The caller lives for as long as beats of that id list that number. It goes with `lease`.", schema: {type: string}}
        - {name: lease, in: query, description: "For how long the heartbeat may be silent, from 100ms to 168h.", schema: {type: string}, example: 30s}
        - {name: Verdict-Last-Fence, in: header, description: "Claim no run with a higher fencing number, and answer as a GET does instead. The proxy sends it, so that a late copy can do nothing after a 202.", schema: {type: integer, minimum: 1}}
        - $ref: "#/components/parameters/RunWait"
      responses:
        "201": {$ref: "#/components/responses/Run"}
        "200": {$ref: "#/components/responses/Run"}
        "202": {$ref: "#/components/responses/Run"}
        "409":
          description: The token has been withdrawn, and the name has never been claimed. Draw a new token.
          content:
            application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
        "410": {$ref: "#/components/responses/Gone"}
        "422": {$ref: "#/components/responses/Mismatch"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "400": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: lookAtRun
      summary: Be told how a name's last run stands, and change nothing
      description: With `take_over_after`, a wait also ends once the owner is overdue.
      parameters:
        - $ref: "#/components/parameters/Fingerprint"
        - $ref: "#/components/parameters/TakeOverAfter"
        - $ref: "#/components/parameters/RunWait"
      responses:
        "200": {$ref: "#/components/responses/Run"}
        "202": {$ref: "#/components/responses/Run"}
        "404": {$ref: "#/components/responses/Undecided"}
        "410": {$ref: "#/components/responses/Gone"}
        "422": {$ref: "#/components/responses/Mismatch"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "400": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}
    put:
      operationId: endRun
      summary: Record how a run has ended
      description: A 201 says that this end is recorded, also to a retry. After a takeover or a seal the answer is that of a GET.
      parameters:
        - {name: run, in: query, required: true, description: "From the answer to the POST.", schema: {type: string}}
        - {name: as, in: query, description: "A `failure` is final. After a `release` the next caller runs the action. `lost` is a success whose result cannot be recorded.", schema: {enum: [result, failure, release, lost], default: result}}
      requestBody:
        description: The result, or a message in UTF-8, of up to 65,000 bytes.
        content:
          application/octet-stream:
            schema: {$ref: "#/components/schemas/Value"}
      responses:
        "201": {$ref: "#/components/responses/Run"}
        "200": {$ref: "#/components/responses/Run"}
        "202": {$ref: "#/components/responses/Run"}
        "409":
          description: The name has no such run of this identity. Nothing was recorded.
          content:
            application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
        "413": {$ref: "#/components/responses/Invalid"}
        "410": {$ref: "#/components/responses/Gone"}
        "422": {$ref: "#/components/responses/Mismatch"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "400": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: withdrawClaim
      summary: Give up a POST that got no answer, so that the name does not stay in progress
      description: Never send it once the action has begun. It does not release a takeover that has arrived. A fingerprint is ignored, and a repeat stores nothing more.
      parameters:
        - {name: token, in: query, required: true, schema: {$ref: "#/components/schemas/Token"}}
        - $ref: "#/components/parameters/Fingerprint"
      responses:
        "204": {description: "The withdrawal is stored. Any claim of the token that was no takeover is released, and the token claims no more."}
        "410": {$ref: "#/components/responses/Gone"}
        "422": {$ref: "#/components/responses/Mismatch"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "400": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/leaders/{name}:
    parameters:
      - {name: name, in: path, required: true, description: "As that of a slot, in up to 480 bytes.", schema: {type: string, minLength: 1, maxLength: 480}, example: shard/412}
      - {name: Verdict-Slot, in: header, description: "The name again, as for a slot.", schema: {type: string}}
      - $ref: "#/components/parameters/Timeout"
    post:
      operationId: campaign
      summary: Win the next term, unless the latest one is held
      description: Lead only after a 201, and for less than the lease from when you sent the last request that got a 201, or a 200 to a PUT. See `docs/chains.md`.
      parameters:
        - {name: holder, in: query, required: true, description: "What observers are told, such as an address.", schema: {type: string, maxLength: 512}}
        - {name: lease, in: query, required: true, description: "For how long the holder may be silent, from 1s to 168h.", schema: {type: string}, example: 10s}
        - {name: token, in: query, description: "It wins at most one term. With your own, a retry is told that it has won. By default the node draws one.", schema: {$ref: "#/components/schemas/Token"}}
        - {name: Verdict-Before-Term, in: header, description: "Begin a term only while the latest is lower than this, and otherwise answer as a GET does. The proxy sends it, so that a late copy can do nothing after a 200.", schema: {type: integer, format: int64, minimum: 1}}
      responses:
        "201": {$ref: "#/components/responses/Leader"}
        "200": {$ref: "#/components/responses/Leader"}
        "409": {$ref: "#/components/responses/Deposed"}
        "410": {$ref: "#/components/responses/Gone"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "400": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: observeLeader
      summary: Be told the latest term, or wait for a change
      description: Give all of the parameters, or none.
      parameters:
        - {name: wait, in: query, description: "Hold the request for up to so long, at most 60s, while the election has this `term` and `held`.", schema: {type: string}, example: 30s}
        - {name: term, in: query, schema: {type: integer, format: int64, minimum: 0}}
        - {name: held, in: query, schema: {type: boolean}}
      responses:
        "200": {$ref: "#/components/responses/Leader"}
        "410": {$ref: "#/components/responses/Gone"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "400": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}
    put:
      operationId: renewTerm
      summary: Keep a term for another lease
      parameters:
        - {name: token, in: query, required: true, schema: {$ref: "#/components/schemas/Token"}}
      responses:
        "200": {$ref: "#/components/responses/Leader"}
        "409": {$ref: "#/components/responses/Deposed"}
        "410": {$ref: "#/components/responses/Gone"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "400": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: resign
      summary: End the token's term, if that is the latest, so that a rival can win at once
      parameters:
        - {name: token, in: query, required: true, schema: {$ref: "#/components/schemas/Token"}}
      responses:
        "200": {$ref: "#/components/responses/Leader"}
        "410": {$ref: "#/components/responses/Gone"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "400": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/claims:
    post:
      operationId: claim
      summary: Claim several names for good, all or none
      description: >-
        A claim loses only if another holds one of its names. With the same key, owner and set of names it gets the same answer again.
        It needs the right to propose for every name. The names have nothing to do with slots.
      parameters:
        - {name: Idempotency-Key, in: header, description: "Without one, a retry loses to its own first attempt.", schema: {type: string, maxLength: 128}}
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [owner, names]
              additionalProperties: false
              properties:
                owner: {type: string, minLength: 1, maxLength: 512, description: "What rivals are told.", example: payout-7}
                names: {type: array, minItems: 1, maxItems: 1000, items: {type: string, minLength: 1, maxLength: 512, example: invoice/1}}
      responses:
        "201": {$ref: "#/components/responses/Claim"}
        "200": {$ref: "#/components/responses/Claim"}
        "410": {$ref: "#/components/responses/Gone"}
        "422":
          description: An identity has won with this key, and the cluster now runs without TLS.
          content:
            application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "400": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/claims/{name}:
    get:
      operationId: holder
      summary: Be told the owner of the claim that holds a name
      parameters:
        - {name: name, in: path, required: true, description: "As that of a slot.", schema: {type: string, minLength: 1, maxLength: 512}, example: invoice/1}
        - {name: Verdict-Slot, in: header, description: "The name again, as for a slot.", schema: {type: string}}
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The name is held for good.
          content:
            application/json:
              schema: {type: object, required: [name, owner], properties: {name: {type: string}, owner: {type: string}}}
        "404": {$ref: "#/components/responses/Undecided"}
        "410": {$ref: "#/components/responses/Gone"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "400": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/heartbeats/{id}:
    post:
      operationId: beat
      summary: Say which of your runs are still alive
      description: Send one three times in the shortest lease. It writes nothing, is outside the identity's rate limit, and needs the right to propose for some prefix. It says nothing of the numbers that it leaves out.
      parameters:
        - {name: id, in: path, required: true, description: "Drawn at random, once for a process.", schema: {$ref: "#/components/schemas/Token"}}
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          text/plain: {schema: {type: string, maxLength: 65000}, example: "1-40,43"}
      responses:
        "204": {description: "A majority of the nodes that keep this heartbeat have heard it."}
        "413": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "400": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v2/batch:
    post:
      operationId: batch
      parameters:
        - $ref: "#/components/parameters/Timeout"
        - name: Prefer
          in: header
          description: With `wait=0`, calls over the identity's rate limit get 429 as single calls do, and the batch is not paced.
          schema: {type: string}
        - name: Verdict-Max-Answer-Bytes
          in: header
          description: The most bytes of values to answer with, besides those that win. A call whose value does not fit gets the problem `answer-too-large`.
          schema: {type: integer, minimum: 65536}
      summary: Make up to 1,000 proposals and reads at once
      description: |
        Much cheaper than one request each, but no transaction: each call is answered as if it had come alone,
        and they run in no order. After a broken connection any proposal may still win, so give each a key.
        Under a rate limit the batch is paced: 1,000 calls at 100 a second are answered after 10 s.
        Calls whose turn would come after `Verdict-Timeout` get 429.
      requestBody:
        required: true
        description: At most 4 MiB.
        content:
          application/json:
            schema:
              type: object
              required: [calls]
              properties:
                calls: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/BatchCall"}}
            example: {calls: [{propose: {slot: batch/42/owner, value: alice, key: k1}}, {read: {slot: batch/41/owner}}]}
      responses:
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200":
          description: One result for each call, in the same order.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  results: {type: array, items: {$ref: "#/components/schemas/BatchResult"}}
        "400": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Overloaded"}

  /v1/decisions:
    get:
      operationId: list
      summary: A page of the decisions under a prefix, with who won and when
      description: |
        It needs the right to read the whole prefix. Ask again with `cursor` until `next` is empty, at any node. The pages
        then hold every decision that a client was told before the first request, each once, in no useful order.
        A listing that would have a gap fails instead. Any other parameter gets 400.
      parameters:
        - {name: prefix, in: query, schema: {type: string}, example: payment/}
        - name: since
          in: query
          description: |
            Leaves out decisions whose `at` is earlier. A proposal that got no answer may win long after its `at`,
            so let successive periods overlap. The whole prefix is read all the same.
          schema: {type: string, format: date-time}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - {name: cursor, in: query, description: The `next` of the page before. It does not expire., schema: {type: string}}
      responses:
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200":
          description: A page may be short, or empty, without being the last.
          content:
            application/json:
              schema:
                type: object
                required: [decisions, next]
                properties:
                  decisions: {type: array, items: {$ref: "#/components/schemas/Listed"}}
                  retired: {type: array, description: Spans whose decisions are left out., items: {$ref: "#/components/schemas/Span"}}
                  next: {type: string, description: Empty on the last page.}
        "400": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/watch:
    parameters:
      - {name: prefix, in: query, schema: {type: string}, example: payment/}
      - {name: cursor, in: query, description: "One that this prefix's feed has given, at any node. It does not expire.", schema: {type: string}}
      - {name: from, in: query, description: "With no cursor, leaves out what was decided before the first cursor is given.", schema: {type: string, enum: [now]}}
      - {name: wait, in: query, description: "Asks for one page, once there are events or after this long: 0s to 60s. Allow 3 s more.", schema: {type: string}, example: 5s}
      - {name: whole, in: query, description: "Shows every winner's key. It needs an administrator, and no right to read.", schema: {type: boolean}}
    get:
      operationId: watch
      summary: Every decision under a prefix, old and new, at least once and in no order
      description: |
        It needs the right to read the whole prefix. Store a cursor once the events before it have been handled. After a 429, a 503,
        a broken connection or three seconds of silence, go on from it at any node. Any other parameter gets 400. See docs/clients.md.
      responses: &watched
        "200":
          description: |
            Without `wait`, an endless stream with an Event or a Progress on each line, and a Progress at least once a second.
            Its last line may be `{"problem": ...}`. With `wait`, one page.
          content:
            application/x-ndjson: {schema: {type: string}}
            application/json:
              schema:
                allOf:
                  - {$ref: "#/components/schemas/Progress"}
                  - type: object
                    required: [events]
                    properties:
                      events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Overloaded"}
        "503": {$ref: "#/components/responses/Unavailable"}
    post:
      operationId: watchFromPostedCursor
      summary: The same, for a cursor that is too long for a URL, as it is with hundreds of nodes
      requestBody:
        description: The cursor, or nothing.
        content:
          text/plain: {schema: {type: string}}
      responses: *watched

  /v1/stream:
    get:
      operationId: stream
      summary: The Go client's connection
      description: |
        It switches protocols as a WebSocket does.
        The format is private to the Go client; other languages use `/v2/batch`.
      parameters:
        - {name: Upgrade, in: header, required: true, schema: {type: string, enum: [verdict/1]}}
      responses:
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "101": {description: The stream follows.}
        "400": {$ref: "#/components/responses/Invalid"}
    post:
      operationId: streamCall
      summary: One call of the Go client, from behind a proxy that drops `Upgrade`
      responses:
        "200": {description: "The reply, in the Go client's private format."}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "400": {$ref: "#/components/responses/Invalid"}

  /livez:
    get:
      operationId: live
      security: []
      summary: Whether this node's process serves requests, whatever the state of its disk and of other nodes
      responses:
        "200":
          description: It does.
          content:
            text/plain: {schema: {type: string}}

  /readyz:
    get:
      operationId: ready
      security: []
      summary: Whether every replica of this node votes and reaches a majority
      responses:
        "200":
          description: It does.
          headers:
            Verdict-Node:
              description: The node's id, as `/v1/placement` has it. It is left out if a balancer says that it has passed the request on.
              schema: {type: integer}
          content:
            text/plain: {schema: {type: string}}
        "503":
          description: It does not, and the detail says why. The node still passes requests on.
          content:
            application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}

  /votingz:
    get:
      operationId: voting
      security: []
      summary: Whether this node votes in each of its groups that has a majority, and at least one has
      responses:
        "200":
          description: It does, though some of its groups may have stopped for lack of other nodes.
          content:
            text/plain: {schema: {type: string}}
        "503":
          description: It does not, and the detail says why. The node still passes requests on.
          content:
            application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}

  /metrics:
    get:
      operationId: metrics
      summary: This node's metrics, with those of the caller's identity or, for an observer, of all
      responses:
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "200":
          description: Prometheus text.
          content:
            text/plain: {schema: {type: string}}

  /v1/cluster:
    get:
      operationId: cluster
      summary: The newest cluster file, or without a majority the last that this node knows
      parameters:
        - name: current
          in: query
          description: Refuse, rather than give a file that may not be the newest.
          schema: {type: boolean}
      responses:
        "503": {$ref: "#/components/responses/Unavailable"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "200":
          description: What `verdict serve --cluster` reads.
          content:
            application/yaml: {schema: {type: object}}

  /v1/placement:
    get:
      operationId: placement
      summary: Which nodes answer a call for a slot without passing it on
      description: |
        It is only a hint, since any node serves any slot. A slot's row of `groups` is at the XXH64 of its name, with seed 0, modulo the
        number of rows. Its row of `orders` is found likewise, by the 64-bit FNV-1a of its name followed by the finaliser of SplitMix64.
        Send a proposal to the first node in that order that is not in `avoid`, and a read to any node of the group.
      parameters:
        - name: known
          in: query
          description: The `version` that the caller has. If that is the node's, `groups` and `orders` are left out.
          schema: {type: integer}
      responses:
        "503": {$ref: "#/components/responses/Unavailable"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "200":
          description: What this node knows.
          content:
            application/json:
              schema:
                type: object
                required: [version, avoid]
                properties:
                  version: {type: integer, description: That of the cluster's map.}
                  avoid: {type: array, items: {type: integer}, description: "The ids of the nodes that are silent, slow or catching up."}
                  groups:
                    description: For each group, the id of the node in each seat.
                    type: array
                    items: {type: array, items: {type: integer}}
                  orders:
                    description: Rankings of the seats, the home first. There are none in a cluster with home rules, or with groups of two sizes.
                    type: array
                    items: {type: array, items: {type: integer}}

  /v1/status:
    get:
      operationId: status
      summary: The standing of this node's replicas, and how far they have caught up
      responses:
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200":
          description: For people and dashboards. Its fields may change between releases.
          content:
            application/json: {schema: {type: object}}

  /status:
    get:
      operationId: statusPage
      security: []
      summary: The status page
      responses:
        "200":
          description: It holds no data, and gets what it shows from `/v1/overview` and `/v1/inspect`.
          content:
            text/html: {}

  /v1/overview:
    get:
      operationId: overview
      summary: The whole cluster, as this node finds it by asking every other
      responses:
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200":
          description: What `verdict status --json` prints.
          content:
            application/json:
              schema: {type: object, required: [cluster, seen_from, health, summary, nodes, groups]}

  /v1/inspect:
    get:
      operationId: inspect
      summary: Who won a slot and when, and each replica's promise and vote
      description: It changes nothing and needs no majority, so a missing decision does not mean undecided.
      parameters:
        - {name: slot, in: query, required: true, schema: {type: string}}
      responses:
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200":
          description: What `verdict inspect --json` prints.
          content:
            application/json:
              schema:
                type: object
                required: [slot, group, replicas]
                properties:
                  decision: {$ref: "#/components/schemas/Decision"}
                  conflict: {$ref: "#/components/schemas/Conflict"}
        "400": {$ref: "#/components/responses/Invalid"}

  /v1/export:
    get:
      operationId: export
      summary: A page of one group's decisions, in order of name
      description: It leaves out no decision that a client was told before the request. Any node answers for any group.
      parameters:
        - {name: group, in: query, required: true, description: From 0., schema: {type: integer}}
        - {name: prefix, in: query, schema: {type: string}}
        - {name: after, in: query, description: The `next` of the page before., schema: {type: string}}
        - {name: gaps, in: query, description: "Answer with `unheard`, and not 503, if some groups have not confirmed their seals.", schema: {type: boolean}}
      responses:
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200":
          description: A page may be empty without being the last.
          content:
            application/json:
              schema:
                type: object
                required: [decisions]
                properties:
                  decisions: {type: array, items: {$ref: "#/components/schemas/Decision"}}
                  retired: {type: array, description: Spans whose decisions are left out., items: {$ref: "#/components/schemas/Span"}}
                  half_retired: {type: array, description: Spans above the prefix whose decisions only some groups may have kept., items: {$ref: "#/components/schemas/Span"}}
                  unheard: {type: array, description: "The groups that have not confirmed the notes. The export is then not whole.", items: {type: integer}}
                  notes: {type: array, description: "On the first page of group 0: the seals and the rules. Fetch it before any other.", items: {type: object}}
                  cluster: {type: string, description: "The cluster's id. Pages of two clusters make no export."}
                  conflicts: {type: array, items: {$ref: "#/components/schemas/Conflict"}}
                  next: {type: string, description: Absent on the last page.}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/import:
    post:
      operationId: import
      summary: Propose exported decisions, with their keys and times
      description: |
        It overwrites nothing, and is safe to repeat. Among decisions for one slot, the first wins. With TLS the batch is refused
        if a decision has no owner and the query says nothing of that, since the winner's retry could lose.
      parameters:
        - {name: identity, in: query, description: The owner of the decisions that have none., schema: {type: string}}
        - {name: plain, in: query, description: Decisions that name no owner have none., schema: {type: boolean}}
        - {name: joined, in: query, description: "Decisions that name no owner have IDENTITY:KEY as their key.", schema: {type: boolean}}
        - {name: doubt, in: query, description: Every joined decision is doubted., schema: {type: boolean}}
        - {name: verbatim, in: query, description: Accept owners that are no identity of this cluster., schema: {type: boolean}}
      requestBody:
        required: true
        description: At most 4 MiB.
        content:
          application/json:
            schema: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Decision"}}
      responses:
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200":
          description: Every slot is now decided as given, but for the conflicts.
          content:
            application/json:
              schema:
                type: object
                required: [cluster, conflicts]
                properties:
                  cluster: {type: string, description: The id of the node's cluster.}
                  conflicts:
                    type: array
                    description: Slots that had decided another key or value, or were sealed undecided.
                    items: {type: string}
                  retired: {type: integer, description: "How many of the slots are retired, and stay so."}
                  identities: {type: array, items: {type: string}, description: "For an empty batch with TLS, the identities that may own a decision."}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/books:
    get:
      operationId: books
      summary: Every seal and retirement, and the retention rules
      description: See `docs/retention.md`.
      responses:
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200":
          description: The receipts are of the orders that have ended, the oldest first.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Books"}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/books/estimate:
    get:
      operationId: estimate
      summary: About how many slots a span has
      description: It changes nothing.
      parameters:
        - {name: prefix, in: query, description: "The names that begin with this.", schema: {type: string}}
        - {name: before, in: query, description: "With prefix: only those that sort before this whole name.", schema: {type: string}}
        - {name: dated_before, in: query, description: "With prefix: only those in which it is followed by an earlier time.", schema: {type: string}}
        - {name: yyyymmdd_before, in: query, description: "Like dated_before, for dates such as 20270108.", schema: {type: string}}
        - {name: dates, in: query, description: "With either of those two. `loose` also takes the names in which a letter follows the date, to restore a marker of release 0.2.0.", schema: {type: string, enum: [strict, loose], default: strict}}
        - {name: name, in: query, description: "Alone: one slot.", schema: {type: string}}
      responses:
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200":
          description: The size of one copy.
          content:
            application/json:
              schema: {type: object, properties: {records: {type: integer}, bytes: {type: integer}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/books/settle:
    post:
      operationId: settleBooks
      summary: Settle the orders whose commands have failed
      description: Afterwards each such seal, retirement or rule is in the books, or never will be.
      responses:
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200":
          description: Done.
          content:
            application/json:
              schema: {type: object}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/books/seal:
    post:
      operationId: seal
      summary: Close a prefix for ever
      description: Repeat it, at any node, until the answer has a receipt. After one 200 the cluster goes on by itself.
      parameters:
        - {$ref: "#/components/parameters/Ticket"}
        - {name: prefix, in: query, description: "The names that begin with this.", schema: {type: string}}
        - {name: all, in: query, description: "Alone: every slot of the cluster.", schema: {type: boolean}}
        - {name: partial, in: query, description: "Take any span that a retirement takes, to restore the seal that `if_empty` has left.", schema: {type: boolean}}
      responses:
        "409": {$ref: "#/components/responses/OutdatedOrder"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200":
          description: It answers within about a second.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/OrderProgress"}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/books/retire:
    post:
      operationId: retire
      summary: Seal some names, and delete their records for ever
      description: It is repeated like a seal.
      parameters:
        - {$ref: "#/components/parameters/Ticket"}
        - {name: prefix, in: query, description: "The names that begin with this.", schema: {type: string}}
        - {name: before, in: query, description: "With prefix: only those that sort before this whole name.", schema: {type: string}}
        - {name: fixed_width, in: query, description: "With before: its numbers never get more digits. Needed if one is no date and has no leading zero, since 100000 sorts before 99000.", schema: {type: boolean}}
        - {name: dated_before, in: query, description: "With prefix: only those in which it is followed by an earlier time.", schema: {type: string}}
        - {name: yyyymmdd_before, in: query, description: "Like dated_before, for dates such as 20270108.", schema: {type: string}}
        - {name: dates, in: query, description: "With either of those two. `loose` also takes the names in which a letter follows the date, to restore a marker of release 0.2.0.", schema: {type: string, enum: [strict, loose], default: strict}}
        - {name: name, in: query, description: "Alone: one slot.", schema: {type: string}}
        - {name: all, in: query, description: "Alone: every slot of the cluster.", schema: {type: boolean}}
        - {name: if_empty, in: query, description: "Seal the names, and retire them only if none was decided. Otherwise the receipt is that of a seal.", schema: {type: boolean}}
      responses:
        "409": {$ref: "#/components/responses/OutdatedOrder"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200":
          description: It answers within about a second.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/OrderProgress"}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/books/retention/set:
    post:
      operationId: setRetention
      summary: Add, change or resume a retention rule
      description: The names that are dated before the watermark are retired at once.
      parameters:
        - {$ref: "#/components/parameters/Ticket"}
        - {name: prefix, in: query, description: "The names that begin with this.", schema: {type: string}}
        - {name: keep_seconds, in: query, description: "The period.", schema: {type: integer}}
        - {name: yyyymmdd, in: query, description: "Go by dates such as 20270108, and by no other notation.", schema: {type: boolean}}
        - {name: watermark, in: query, description: "The first: your own time less the period, in RFC 3339.", schema: {type: string}}
        - {name: paused, in: query, description: "In place of watermark: add the rule as paused, unless the prefix has one.", schema: {type: boolean}}
      responses:
        "409": {$ref: "#/components/responses/OutdatedOrder"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200":
          description: The rule, with a watermark no later than the clock of the node allows.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Rule"}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/books/retention/unset:
    post:
      operationId: unsetRetention
      summary: Remove a retention rule
      description: What it has retired stays retired.
      parameters:
        - {$ref: "#/components/parameters/Ticket"}
        - {name: prefix, in: query, description: "The names that begin with this.", schema: {type: string}}
      responses:
        "409": {$ref: "#/components/responses/OutdatedOrder"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200":
          description: Whether there was one.
          content:
            application/json:
              schema: {type: object, properties: {found: {type: boolean}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/restore:
    post:
      operationId: setRestore
      summary: Record how far a restore has come, or open the restored cluster
      description: |
        For a cluster from `verdict init --for-restore`. `verdict restore` sends the stages `loading` and `whole`.
        `verdict open` sends `{"stage": "opened"}`, which is refused before `whole`, and cannot be undone.
        That also opens a recovered cluster to the callers that do not name it.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Restore"}
      parameters:
        - {$ref: "#/components/parameters/Ticket"}
      responses:
        "409": {$ref: "#/components/responses/OutdatedOrder"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200":
          description: The state that the cluster has decided.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Restore"}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/restore/logs:
    post:
      operationId: nameRestoredLogs
      summary: Name the long logs of `once` that a restore has loaded
      description: "`verdict restore` sends this. The cluster bridges their gaps when it is opened, or they are sealed. It is safe to repeat."
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: array
              maxItems: 1000
              items:
                type: object
                required: [slot, size]
                properties:
                  slot: {type: string, description: The log's last.}
                  size: {type: integer, description: How many of its records were loaded.}
      responses:
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200":
          description: The cluster has noted them.
          content:
            application/json:
              schema: {type: object}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/restore/tables:
    get:
      operationId: loadedTables
      summary: How far a restore has come with a backup's tables
      parameters:
        - {name: tables, in: query, description: Their name., schema: {type: string}}
      responses:
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200":
          description: The furthest progress of each group.
          content:
            application/json:
              schema: {type: object}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unavailable"}
    post:
      operationId: loadTable
      summary: Load up to 8 MiB of one group's decisions into a closed cluster
      description: Only `verdict restore` sends this, and its body may change with any release. It is safe to repeat.
      parameters:
        - {name: group, in: query, required: true, description: From 0., schema: {type: integer}}
        - {name: progress, in: query, description: What to note once they are durable., schema: {type: string}}
      requestBody:
        content:
          application/octet-stream: {}
      responses:
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200":
          description: A majority holds them, but for the slots in `conflicts`.
          content:
            application/json:
              schema: {type: object}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/table:
    get:
      operationId: tablePiece
      summary: A piece of one group's decisions, from a majority
      description: Only `verdict backup` asks for this, and its form may change with any release. Programs should use `/v1/export`.
      parameters:
        - {name: group, in: query, required: true, description: From 0., schema: {type: integer}}
        - {name: after, in: query, description: The slot that the piece before has named., schema: {type: string}}
      responses:
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200":
          description: The slot after which to go on, and the records.
          content:
            application/octet-stream: {}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/conflicts:
    get:
      operationId: conflicts
      summary: A page of one group's slots that were decided more than once
      description: "`/v1/overview` says which groups have any."
      parameters:
        - {name: group, in: query, required: true, description: From 0., schema: {type: integer}}
        - {name: after, in: query, description: The `next` of the page before., schema: {type: string}}
      responses:
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200":
          description: What the replicas in reach hold.
          content:
            application/json:
              schema:
                type: object
                required: [conflicts]
                properties:
                  conflicts: {type: array, items: {$ref: "#/components/schemas/Conflict"}}
                  next: {type: string}
        "400": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unavailable"}

  /debug/pprof/{profile}:
    get:
      operationId: profile
      summary: A profile of this node, for `go tool pprof`
      parameters:
        - name: profile
          in: path
          required: true
          schema: {type: string, enum: [profile, trace, heap, allocs, goroutine]}
        - {name: seconds, in: query, description: How long to watch., schema: {type: integer}}
      responses:
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200":
          description: It shows code and counts, and no slot's name or value.
          content:
            application/octet-stream: {}
        "400": {$ref: "#/components/responses/Invalid"}

  /v1/members:
    post:
      operationId: changeMembers
      summary: Add a node, remove one, replace one, go to a list of nodes, or change a home rule or healing
      description: >-
        Begins the change unless that has been done, and says how far it has come. Repeat the request,
        at any node, until `done`. A change that has begun goes on without further requests.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                add: {type: string, example: "f=10.0.0.6:7400@east"}
                spare: {type: boolean, description: The node to add holds no seats until another dies.}
                remove: {type: string, example: c}
                nodes:
                  type: array
                  items: {type: string, example: "f=10.0.0.6:7400@east"}
                  description: All the nodes that the cluster is to have, but for spares. Send this once, and follow it with `await`.
                spares: {type: array, items: {type: string}, description: The rest of that list.}
                seen: {type: integer, description: "How many nodes the map had when the list was made, removed ones included. A node that has joined since stays."}
                await: {type: array, items: {type: string}, description: "Change nothing, and be done once no seat moves and these new nodes have come. It may be empty."}
                dry_run: {type: boolean, description: "Change nothing, and give the `plan`, `seats` and `warnings` that would follow."}
                heal_after: {type: string, example: 10m, description: 'How long a node may be down before its seats go to others, or "off".'}
                home:
                  type: object
                  description: Decide the slots under the prefix from the zone. With no zone, remove the prefix's rule.
                  properties:
                    prefix: {type: string, example: eu/}
                    zone: {type: string, example: frankfurt}
      parameters:
        - {$ref: "#/components/parameters/Ticket"}
      responses:
        "409": {$ref: "#/components/responses/OutdatedOrder"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200":
          description: How far the change has come.
          content:
            application/json:
              schema:
                type: object
                required: [version, begun, done, seats, seated, copied]
                properties:
                  version: {type: integer, description: Of the cluster's map.}
                  begun: {type: boolean, description: "Always true, since no change waits for another."}
                  done: {type: boolean}
                  seats: {type: integer, description: How many have yet to move for this change.}
                  seated: {type: integer, description: In how many of those the new holder votes.}
                  copied: {type: integer, description: Records that the learners and new holders have of those groups.}
                  silent: {type: array, items: {type: string}, description: Learners and new holders that do not answer.}
                  faulty: {type: array, items: {type: string}, description: "Those that are drained, or whose disks are full, hang or are not open."}
                  blocking: {type: array, items: {type: string}, description: "Holders that are down, and without which a move cannot copy a majority. One must return or be replaced."}
                  stopped: {type: array, items: {type: integer}, description: "Groups whose seats wait, since they have no majority."}
                  warnings: {type: array, items: {type: string}, description: About the placement when done.}
                  plan:
                    type: object
                    description: What this request has changed in the list of nodes, or in a dry run would.
                    properties:
                      added: {type: array, items: {type: string}}
                      removed: {type: array, items: {type: string}}
                      changed: {type: array, items: {type: string}, description: "They get another zone, or become or cease to be spares."}
        "400":
          description: The change makes no sense for this cluster. Nothing has changed.
          content:
            application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/founding:
    get:
      operationId: describeDisk
      summary: Tell `verdict bootstrap` which disk this node has, and which groups it has joined
      responses:
        "200": {$ref: "#/components/responses/Founding"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
    post:
      operationId: permitFounding
      summary: Let an empty disk form its groups
      description: >-
        Leave this to `verdict bootstrap`, which records the disks first. To permit other disks than the
        first can found the cluster a second time. A node ignores the permit for a disk that it does not have.
      parameters:
        - {name: disk, in: query, required: true, description: The id of the recorded disk., schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Founding"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}

  /v1/drain:
    post:
      operationId: drain
      summary: Prepare nodes or zones for a reboot
      description: Safe to repeat, at any node. See `verdict node drain --help`.
      requestBody: {$ref: "#/components/requestBodies/Upkeep"}
      parameters:
        - {$ref: "#/components/parameters/Ticket"}
      responses:
        "409": {$ref: "#/components/responses/OutdatedOrder"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200": {$ref: "#/components/responses/Upkeep"}
        "400": {$ref: "#/components/responses/BadUpkeep"}

  /v1/undrain:
    post:
      operationId: undrain
      summary: Let drained nodes or zones vote again without a restart
      description: Safe to repeat, at any node.
      requestBody: {$ref: "#/components/requestBodies/Upkeep"}
      parameters:
        - {$ref: "#/components/parameters/Ticket"}
      responses:
        "409": {$ref: "#/components/responses/OutdatedOrder"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200": {$ref: "#/components/responses/Upkeep"}
        "400": {$ref: "#/components/responses/BadUpkeep"}

  /v1/lost:
    post:
      operationId: declareLost
      summary: Declare that machines and their disks will never return
      description: Safe to repeat, at any node, but it cannot be undone. See `verdict node lost --help`.
      requestBody: {$ref: "#/components/requestBodies/Upkeep"}
      parameters:
        - {$ref: "#/components/parameters/Ticket"}
      responses:
        "409": {$ref: "#/components/responses/OutdatedOrder"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200": {$ref: "#/components/responses/Upkeep"}
        "400": {$ref: "#/components/responses/BadUpkeep"}

  /v1/nodes/{node}/vouch:
    parameters: [{$ref: "#/components/parameters/Node"}]
    post:
      operationId: vouch
      summary: Let a rebooted node vote without proof that its disk is current
      description: If the disk was rolled back, a slot may be decided twice. See `verdict node vouch --help`.
      parameters:
        - name: also
          in: query
          description: Nodes whose seats this one is taking over, and whose disks were not rolled back either.
          schema: {type: array, items: {type: string}}
      responses:
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "200": {$ref: "#/components/responses/Vouched"}
        "421": {$ref: "#/components/responses/Misdirected"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: "From `verdict certs --client NAME --token`. Without one, the client certificate counts."}

  requestBodies:
    Upkeep:
      required: true
      content:
        application/json:
          schema:
            type: object
            required: [nodes]
            properties:
              nodes: {type: array, items: {type: string}, example: [c, d]}
              force: {type: boolean, description: "Only for a drain: go on even if groups stop meanwhile, or a node does not answer."}

  headers:
    Cluster: {required: true, description: The id in the cluster file., schema: {type: string}}
    Length: {required: true, description: The value's length in bytes. A shorter body was cut on the way., schema: {type: integer}}

  parameters:
    Fingerprint: {name: fingerprint, in: query, description: "The SHA-256 of the caller's request. Without one a caller is told of any request's run, and claims as the empty request.", schema: {type: string, pattern: "^[0-9a-f]{64}$"}}
    TakeOverAfter: {name: take_over_after, in: query, description: "An owner may be superseded once it has been silent for this long, and for its own lease. From 100ms to 168h.", schema: {type: string}, example: 30s}
    RunWait: {name: wait, in: query, description: "How long to wait while a run is in progress, up to 60s.", schema: {type: string}, example: 5s}
    Ticket:
      name: Verdict-Ticket
      in: header
      description: >-
        Makes the order take effect once, and never after a later one. An order without the header is not taken, and gets 409 with a ticket.
        Repeat the request with the ticket that each 409 returns, unchanged.
      schema: {type: string}
    Timeout:
      name: Verdict-Timeout
      in: header
      description: How long the caller will wait, any `wait` included. The node then stops, and answers 503.
      schema: {type: string, example: 2500ms}
    Node:
      name: node
      in: path
      required: true
      description: The name of the node to which the request is sent. Any other node refuses it.
      schema: {type: string}

  schemas:
    Token: {type: string, pattern: "^[A-Za-z0-9_-]{16,64}$"}
    Entry:
      type: object
      required: [number]
      properties:
        number: {type: integer}
        value: {type: string}
        value_base64: {type: string, format: byte, description: In place of a value that is not UTF-8.}
    Restore:
      type: object
      properties:
        stage: {type: string, enum: [loading, whole, opened], description: A request must have it.}
        recovery: {type: string, enum: [closed, closed with gaps, opened], readOnly: true, description: Only a recovered cluster has it.}
        source: {type: string, description: The id of the cluster that was backed up.}
        loaded: {type: string, description: What a later run of the restore may skip.}
        complete: {type: string, format: date-time, description: Decisions made after this time may be missing.}
    Value: {type: string, format: binary, maxLength: 65536}
    Decision:
      type: object
      description: One line of an export. A key or value that is not UTF-8 is in the field that ends in `_base64`.
      required: [slot]
      properties:
        slot: {type: string}
        value: {type: string}
        value_base64: {type: string, format: byte}
        owner: {type: string, description: "The identity that won. Empty, or absent, for a win without TLS."}
        key: {type: string, description: "The winner's idempotency key."}
        key_base64: {type: string, format: byte}
        joined: {type: boolean, description: "Disk format 4 stored OWNER:KEY as one, and the whole may be a key that won under 0.1.0 without TLS."}
        doubted: {type: boolean, description: "It is joined, and comes from a cluster that has run without TLS, so neither claimant is told whether it won."}
        plain_key: {type: boolean, description: "How an export without a header says that the owner is empty. It is only read."}
        at: {type: string, format: date-time, description: "When a node first saw the winning proposal, by its own clock."}
    Listed:
      type: object
      description: A key or value that is not UTF-8 is in the field that ends in `_base64`.
      required: [slot, at]
      properties:
        slot: {type: string}
        value: {type: string}
        value_base64: {type: string, format: byte}
        winner: {type: string, description: The identity whose proposal won. Absent without TLS.}
        key: {type: string, description: "That proposal's idempotency key. With TLS, only its own identity is shown it."}
        key_base64: {type: string, format: byte}
        at: {type: string, format: date-time, description: "When a node first saw the winning proposal, by its own clock."}
    Event:
      description: Skip an object that is none of these.
      anyOf:
        - {$ref: "#/components/schemas/Listed"}
        - type: object
          required: [retired]
          properties:
            retired: {type: object, description: "Names whose decisions are no longer known: `name`, or `prefix` and perhaps `before`, `dated_before` or `yyyymmdd_before`."}
        - type: object
          required: [conflict]
          properties:
            conflict: {type: string, description: A slot that was decided more than once. Do not act on it.}
    Progress:
      type: object
      required: [cursor]
      properties:
        cursor: {type: string}
        complete: {type: string, format: date-time, description: "Every decision that any client was told before then, by this node's clock, has been given."}
        waiting: {type: string, description: Why the cursor does not move for some group.}
    Conflict:
      type: object
      description: A slot that was decided more than once. Each decision has an `id`, and the fields of a Decision but `slot`.
      required: [slot, conflicting_decisions]
      properties:
        slot: {type: string}
        conflicting_decisions: {type: array, items: {type: object, required: [id]}}
    Span:
      description: One `name`, or a `prefix` with at most one bound. See `docs/retention.md`.
      type: object
      properties: {prefix: {type: string}, before: {type: string}, dated_before: {type: string, format: date-time}, yyyymmdd_before: {type: string, format: date-time}, name: {type: string}}
    Rule:
      type: object
      required: [prefix, keep_seconds]
      properties: {prefix: {type: string}, keep_seconds: {type: integer}, yyyymmdd: {type: boolean}, paused: {type: boolean}, watermark: {type: string, format: date-time}}
    Receipt:
      type: object
      required: [span, retire, at]
      properties:
        span: {$ref: "#/components/schemas/Span"}
        retire: {type: boolean}
        at: {type: string, format: date-time}
        tally: {type: object, description: Of a seal., properties: {count: {type: integer}, digest: {type: string}}}
        partly_retired: {type: boolean, description: The tally leaves out names that were retired by then.}
    OrderProgress:
      type: object
      properties:
        receipt: {$ref: "#/components/schemas/Receipt"}
        step: {type: string, enum: [sealing, counting, retiring]}
        groups_done: {type: integer}
        groups: {type: integer}
        counted: {type: integer}
        trouble: {type: string, description: What it waits for.}
    Books:
      type: object
      required: [receipts]
      properties:
        rules: {type: array, items: {$ref: "#/components/schemas/Rule"}}
        under_way: {type: array, items: {type: object}}
        inherited: {type: array, items: {type: object}, description: "The spans that a recovery has sealed, and of which no receipt is left."}
        unheard: {type: array, items: {type: integer}, description: "The groups of which no majority has answered. They may have further steps."}
        plain_text: {type: boolean, description: "The cluster runs without TLS, or once did."}
        steps: {type: array, items: {type: object}, description: "The watermarks that a retention step has sealed in some groups, and not yet retired."}
        receipts: {type: array, items: {$ref: "#/components/schemas/Receipt"}}
    BatchCall:
      type: object
      description: Exactly one of the two.
      properties:
        propose:
          type: object
          description: Give either `value` or `value_base64`.
          required: [slot]
          properties:
            slot: {type: string}
            value: {type: string, description: "Text, which is stored as its UTF-8."}
            value_base64: {type: string, format: byte}
            key: {type: string, description: As Idempotency-Key.}
            key_base64: {type: string, format: byte}
        read:
          type: object
          required: [slot]
          properties:
            slot: {type: string}
    BatchResult:
      type: object
      description: Exactly one of the three. After a problem of status 429 or 503, a proposal may still win.
      properties:
        propose:
          type: object
          required: [won]
          properties:
            value: {type: string, description: "The decided value, if it is UTF-8."}
            value_base64: {type: string, format: byte, description: "The decided value, if it is not."}
            won: {type: boolean}
        read:
          type: object
          required: [decided]
          properties:
            value: {type: string}
            value_base64: {type: string, format: byte}
            decided: {type: boolean}
        problem: {$ref: "#/components/schemas/Problem"}
    Problem:
      type: object
      description: RFC 9457.
      required: [type, title, status, detail]
      properties:
        type:
          type: string
          enum:
            - urn:verdict:problem:undecided
            - urn:verdict:problem:sealed
            - urn:verdict:problem:retired
            - urn:verdict:problem:not-head
            - urn:verdict:problem:beyond-head
            - urn:verdict:problem:key-reused
            - urn:verdict:problem:mismatch
            - urn:verdict:problem:not-once
            - urn:verdict:problem:no-such-run
            - urn:verdict:problem:not-begun
            - urn:verdict:problem:deposed
            - urn:verdict:problem:unavailable
            - urn:verdict:problem:conflicting-decisions
            - urn:verdict:problem:overloaded
            - urn:verdict:problem:answer-too-large # only for a call of a batch
            - urn:verdict:problem:not-ready
            - urn:verdict:problem:bad-name
            - urn:verdict:problem:name-mismatch
            - urn:verdict:problem:bad-key
            - urn:verdict:problem:bad-wait
            - urn:verdict:problem:value-too-large
            - urn:verdict:problem:bad-request
            - urn:verdict:problem:bad-change
            - urn:verdict:problem:outdated-order
            - urn:verdict:problem:misdirected
            - urn:verdict:problem:unauthenticated
            - urn:verdict:problem:forbidden
            - urn:verdict:problem:no-such-route
            - urn:verdict:problem:wrong-method
            - urn:verdict:problem:wrong-content-type
        title: {type: string}
        status: {type: integer}
        detail: {type: string, description: "What happened, and what to do next."}

  responses:
    Leader:
      description: How the election stands.
      content:
        application/json:
          schema:
            type: object
            required: [term, held, holder]
            properties:
              term: {type: integer, format: int64, description: "The fencing number. It is 0 before the first term, and below 2^53."}
              held: {type: boolean, description: "False once the holder has resigned, or has been silent for its lease."}
              holder: {type: string}
              token: {type: string, description: "Only with 201."}
    Claim:
      description: With 201 the claim holds every name. With 200 it holds none, and `name` is one that the claim of `owner` holds.
      content:
        application/json:
          schema: {type: object, required: [won, owner], properties: {won: {type: boolean}, name: {type: string}, owner: {type: string}}}
    Deposed:
      description: The token holds no term. Stop leading, and campaign with a new one.
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    OutdatedOrder:
      description: With a new ticket, repeat the request with that. Without one, another command has changed the same thing meanwhile.
      headers:
        Verdict-Ticket: {schema: {type: string}}
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    Founding:
      description: The node's disk.
      content:
        application/json:
          schema:
            type: object
            required: [node, disk, map_version, needs_permit]
            properties:
              node: {type: string}
              disk: {type: string, description: "A random decimal number, or 0 while the store is not open."}
              map_version: {type: integer}
              joined: {type: array, items: {type: integer}, description: The groups that the disk has joined.}
              blank: {type: array, items: {type: integer}, description: The groups that it has yet to join.}
              behind: {type: array, items: {type: integer}, description: The groups in which its seat has been used on another disk.}
              needs_permit: {type: boolean}
    Won:
      description: This proposal won. The body is the decided value.
      headers:
        Verdict-Cluster: {$ref: "#/components/headers/Cluster"}
        Verdict-Length: {$ref: "#/components/headers/Length"}
      content:
        application/octet-stream: {schema: {$ref: "#/components/schemas/Value"}}
    Decided:
      description: The slot is decided, and not by this request. The body is the decided value.
      headers:
        Verdict-Cluster: {$ref: "#/components/headers/Cluster"}
        Verdict-Length: {$ref: "#/components/headers/Length"}
      content:
        application/octet-stream: {schema: {$ref: "#/components/schemas/Value"}}
    Undecided:
      description: |
        No client had been told a decision when this request began.
        That is no licence to act: a proposal in flight may still win.
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    Gone:
      description: |
        Final, so do not ask again. With the type `sealed`, the slot was never decided and never will be.
        With `retired`, it may have been decided, even for this proposal, but that is no longer known.
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    Run:
      description: How a run stands. The status is 201 if the caller's own claim or end has won, and otherwise 202 while a run is in progress.
      content:
        application/json:
          schema:
            type: object
            required: [state, fence]
            properties:
              state: {enum: [claimed, in progress, succeeded, failed, result lost, released, unfinished]}
              fence: {type: integer, description: "The run's fencing number."}
              run: {type: string, description: "With `claimed`, what to end the run with."}
              owner: {type: string, description: "Of a run that is open."}
              renewed: {type: string, format: date-time, description: "The owner's last beat, if the node has looked for it."}
              overdue: {type: boolean, description: "The owner has been silent for its lease, and for any `take_over_after`."}
              value: {type: string, description: "The result, if it is UTF-8. A 201 does not repeat it."}
              value_base64: {type: string, format: byte}
              message: {type: string, description: "Of any other end."}
    Mismatch:
      description: With the type `mismatch`, the name is in use for another request. With `not-once`, one of its slots holds no record of once.
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    NotHead:
      description: With the type `not-head`, another entry follows that one, which is final. With `beyond-head`, the chain has no such entry yet.
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    Invalid:
      description: A bad name, key or wait, or too large a value. Nothing has changed.
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    Unauthenticated:
      description: The credential is missing, unknown, expired or revoked. This request has changed nothing.
      headers:
        WWW-Authenticate: {required: true, schema: {type: string}}
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    Forbidden:
      description: The caller lacks the right. This request has changed nothing.
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    Overloaded:
      description: |
        This node has more requests than it can serve, or the caller is over its rate limit.
        With the type `not-begun`, a request for a run has claimed nothing, and needs no withdrawal.
      headers:
        Retry-After: {required: true, description: Seconds to pause., schema: {type: integer}}
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    Unavailable:
      description: |
        No majority of the slot's replicas is in reach. This is said within 2 s plus the request's wait.
        With the type `conflicting-decisions`, the slot was decided more than once: do not retry, but call an operator.
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    Misdirected:
      description: The request names another node. Nothing has changed.
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    Upkeep:
      description: What came of the command, which may have been refused.
      content:
        application/json:
          schema:
            type: object
            properties:
              refused: {type: string, description: Why nothing was done.}
              done: {type: array, items: {type: string}, description: "The nodes that are drained, that vote again, or that have stored the loss."}
              failed: {type: object, additionalProperties: {type: string}, description: "Why each other node has not, by its name."}
    BadUpkeep:
      description: The request names no node of the cluster. Nothing has changed.
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    Vouched:
      description: Done.
      content:
        application/json:
          schema:
            type: object
            required: [replicas]
            properties:
              replicas: {type: integer, description: How many of the node's replicas were waiting for this.}
