-- Waits for the inserts that are under way, and refuses every later one that would decide in PostgreSQL.
ALTER TABLE fates ADD CONSTRAINT moved_to_verdict CHECK (fate = 'ask-verdict') NOT VALID;
