-- The decisions of PostgreSQL, as lines for "verdict import". The token is the key, so that a winner's retry wins again.
SELECT row_to_json(r) FROM (
    SELECT 'payment/' || id || '/fate' AS slot, fate AS value, token AS key FROM fates WHERE fate <> 'ask-verdict') r;
