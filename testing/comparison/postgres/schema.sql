CREATE TABLE objects (
  size bigint NOT NULL, version bigint NOT NULL DEFAULT txid_current(), modified timestamptz NOT NULL DEFAULT now(),
  etag uuid NOT NULL, bucket int NOT NULL, class smallint NOT NULL, location bytea NOT NULL, key text COLLATE "C" NOT NULL
) WITH (autovacuum_enabled = off); -- compare.py vacuums between runs, which favours PostgreSQL.
\copy objects (bucket, key, size, etag, class, location) FROM pstdin WITH (FREEZE)
-- The index covers every column, so that a read needs one leaf and no page of the table.
ALTER TABLE objects ADD PRIMARY KEY (bucket, key) INCLUDE (size, version, modified, etag, class, location);
ANALYZE;

-- PgBouncer calls this on each connection to the standby.
CREATE PROCEDURE prepare_reads() LANGUAGE plpgsql AS $body$ BEGIN EXECUTE $reads$
PREPARE stat(int, text) AS
  SELECT key, size, etag, class, location, version, modified FROM objects WHERE bucket = $1 AND key = $2;
PREPARE list(int, text, text, int) AS
  SELECT key, size, etag, class, modified FROM objects WHERE bucket = $1 AND key > $2 AND key < $3 ORDER BY key LIMIT $4;
PREPARE folders(int, text, text, int, int) AS
  WITH RECURSIVE found(name) AS (
    SELECT $2 COLLATE "C"
    UNION ALL
    SELECT (SELECT left(key, $5 + strpos(substr(key, $5 + 1), chr(47))) FROM objects
            WHERE bucket = $1 AND key > CASE WHEN name = $2 THEN name ELSE name || chr(127) END AND key < $3
            ORDER BY key LIMIT 1)
    FROM found WHERE name IS NOT NULL)
  SELECT name FROM found WHERE name <> $2 LIMIT $4;
$reads$; END $body$;
