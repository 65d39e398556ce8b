CREATE FUNCTION tip(p_fan bigint, p_request bigint, p_performer int, p_amount bigint)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    UPDATE performers SET earned = earned + p_amount, tip_count = tip_count + 1
     WHERE performer_id = p_performer;
    UPDATE fans SET credit = credit - p_amount WHERE fan_id = p_fan;
    INSERT INTO tips VALUES (p_fan, p_request, p_performer, p_amount);
END $$;
