-- The items are p_first, then every p_stride-th after it. The last comes from p_supplier.
CREATE FUNCTION new_order(p_warehouse int, p_request bigint, p_district int, p_buyer int,
                          p_lines int, p_first int, p_stride int, p_supplier int)
RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE
    v_warehouse_tax numeric;
    v_district_tax  numeric;
    v_discount      numeric;
    v_order         int;
    v_item          int;
    v_supplier      int;
    v_quantity      int;
    v_price         numeric;
    v_total         numeric := 0;
BEGIN
    SELECT tax INTO STRICT v_warehouse_tax FROM warehouses WHERE warehouse_id = p_warehouse;
    UPDATE districts SET last_order = last_order + 1
     WHERE warehouse_id = p_warehouse AND district_id = p_district
    RETURNING tax, last_order INTO STRICT v_district_tax, v_order;
    SELECT discount INTO STRICT v_discount FROM buyers
     WHERE warehouse_id = p_warehouse AND district_id = p_district AND buyer_id = p_buyer;
    INSERT INTO orders VALUES (p_warehouse, p_district, v_order, p_request, p_buyer, p_lines, now());

    FOR v_line IN 1..p_lines LOOP
        v_item := p_first + (v_line - 1) * p_stride;
        v_supplier := CASE WHEN v_line = p_lines THEN p_supplier ELSE p_warehouse END;
        v_quantity := 1 + (p_request % 1000 + v_line) % 10;
        SELECT price INTO STRICT v_price FROM items WHERE item_id = v_item;
        UPDATE stock
           SET quantity = quantity - v_quantity + CASE WHEN quantity < v_quantity + 10 THEN 91 ELSE 0 END,
               sold = sold + v_quantity
         WHERE warehouse_id = v_supplier AND item_id = v_item;
        INSERT INTO order_lines VALUES (p_warehouse, p_district, v_order, v_line, v_item, v_supplier,
                                        v_quantity, v_quantity * v_price);
        v_total := v_total + v_quantity * v_price;
    END LOOP;
    RETURN round(v_total * (1 - v_discount) * (1 + v_warehouse_tax + v_district_tax), 2);
END $$;

CREATE FUNCTION payment(p_warehouse int, p_request bigint, p_district int,
                        p_buyer_warehouse int, p_buyer int, p_cents int)
RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE
    v_amount  numeric(8,2) := p_cents * 0.01;
    v_balance numeric;
BEGIN
    UPDATE warehouses SET takings = takings + v_amount WHERE warehouse_id = p_warehouse;
    UPDATE districts SET takings = takings + v_amount
     WHERE warehouse_id = p_warehouse AND district_id = p_district;
    UPDATE buyers SET balance = balance - v_amount, payments = payments + 1
     WHERE warehouse_id = p_buyer_warehouse AND district_id = p_district AND buyer_id = p_buyer
    RETURNING balance INTO STRICT v_balance;
    INSERT INTO history VALUES (p_warehouse, p_request, p_district, v_amount, now());
    RETURN v_balance;
END $$;
