CREATE TABLE objects (
  size bigint NOT NULL, version bigint NOT NULL DEFAULT txid_current(), modified timestamptz NOT NULL DEFAULT now(),
  etag uuid NOT NULL, bucket int NOT NULL, class smallint NOT NULL, location bytea NOT NULL, key text COLLATE "C" NOT NULL
) WITH (autovacuum_enabled = off); -- compare.py vacuums between runs, which favours PostgreSQL.
\copy objects (bucket, key, size, etag, class, location) FROM pstdin WITH (FREEZE)
-- The index covers every column, so that a read needs one leaf and no page of the table.
ALTER TABLE objects ADD PRIMARY KEY (bucket, key) INCLUDE (size, version, modified, etag, class, location);
ANALYZE;
