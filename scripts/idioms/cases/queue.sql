UPDATE jobs SET state = 'done', takers = takers + 1
 WHERE id IN (SELECT id FROM jobs WHERE state = 'new' ORDER BY priority, id LIMIT 1 FOR UPDATE SKIP LOCKED);
