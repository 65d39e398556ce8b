//! The extensions that can be created. Their functions are built in, and hidden until then.

use base64::Engine;
use base64::alphabet::BCRYPT;
use base64::engine::GeneralPurpose;
use base64::engine::general_purpose::NO_PAD;
use hmac::digest::block_api::BlockSizeUser;
use hmac::{KeyInit, Mac, SimpleHmac};
use md5::Md5;
use sha1::Sha1;
use sha2::{Digest, Sha224, Sha256, Sha384, Sha512};
use uuid::{Builder, Uuid};

use super::bytes::random_uuid;
use super::define::Table;
use crate::time::UNIX_EPOCH;
use crate::work::{MOST_STEPS, foresee, too_much_work};
use crate::{Context, Result, SqlError, SqlState, Value};

pub struct Extension {
    pub name: &'static str,
    pub version: &'static str,
    /// All that it has in PostgreSQL, including those that we lack.
    pub functions: &'static str,
}

pub const EXTENSIONS: [Extension; 8] = [
    Extension { name: "plpgsql", version: "1.0", functions: "" },
    Extension { name: "citext", version: "1.6", functions: "" },
    // Hosted databases have it, so their dumps create it.
    Extension {
        name: "pg_stat_statements",
        version: "1.10",
        functions: "pg_stat_statements pg_stat_statements_info pg_stat_statements_reset",
    },
    // These are for GIN and GiST indexes, which are accepted and never used.
    Extension { name: "btree_gin", version: "1.3", functions: "" },
    Extension { name: "btree_gist", version: "1.7", functions: "" },
    Extension {
        name: "pg_trgm",
        version: "1.6",
        functions: "set_limit show_limit show_trgm similarity strict_word_similarity word_similarity",
    },
    Extension {
        name: "pgcrypto",
        version: "1.3",
        functions: "armor crypt dearmor decrypt decrypt_iv digest encrypt encrypt_iv gen_random_bytes \
            gen_random_uuid gen_salt hmac pgp_armor_headers pgp_key_id pgp_pub_decrypt \
            pgp_pub_decrypt_bytea pgp_pub_encrypt pgp_pub_encrypt_bytea pgp_sym_decrypt \
            pgp_sym_decrypt_bytea pgp_sym_encrypt pgp_sym_encrypt_bytea",
    },
    Extension {
        name: "uuid-ossp",
        version: "1.1",
        functions: "uuid_generate_v1 uuid_generate_v1mc uuid_generate_v3 uuid_generate_v4 \
            uuid_generate_v5 uuid_nil uuid_ns_dns uuid_ns_oid uuid_ns_url uuid_ns_x500",
    },
];

impl Extension {
    pub fn with_function(name: &str) -> Option<&'static Self> {
        EXTENSIONS.iter().find(|it| it.functions.split_whitespace().any(|own| own == name))
    }
}

/// Hashing a password cannot be canceled. At this cost it takes a second or so.
const GREATEST_COST: u32 = 14;
const SALT: GeneralPurpose =
    GeneralPurpose::new(&BCRYPT, NO_PAD.with_decode_allow_trailing_bits(true));

pub(super) fn define(table: &mut Table) {
    functions! {
        table, _, context;
        "digest"(s: text, algorithm: text) -> bytea = hash(s.as_bytes(), None, algorithm)?;
        "digest"(b: bytea, algorithm: text) -> bytea = hash(b, None, algorithm)?;
        "hmac"(s: text, key: text, algorithm: text) -> bytea = hash(s.as_bytes(), Some(key.as_bytes()), algorithm)?;
        "hmac"(b: bytea, key: bytea, algorithm: text) -> bytea = hash(b, Some(key), algorithm)?;
        volatile "gen_random_bytes"(count: int4) -> bytea = match count {
            1..=1024 => secret(count as usize)?,
            _ => Err(SqlError::new(SqlState::EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, "Length not in range"))?,
        };
        volatile "gen_salt"(algorithm: text) -> text = salt(algorithm, 0)?;
        volatile "gen_salt"(algorithm: text, cost: int4) -> text = salt(algorithm, cost)?;
        "crypt"(password: text, salt: text) -> text = crypt(password, salt)?;

        "uuid_nil"() -> uuid = value(Uuid::nil());
        "uuid_ns_dns"() -> uuid = value(Uuid::NAMESPACE_DNS);
        "uuid_ns_oid"() -> uuid = value(Uuid::NAMESPACE_OID);
        "uuid_ns_url"() -> uuid = value(Uuid::NAMESPACE_URL);
        "uuid_ns_x500"() -> uuid = value(Uuid::NAMESPACE_X500);
        volatile "uuid_generate_v1" | "uuid_generate_v1mc"() -> uuid = timed_uuid(context);
        "uuid_generate_v3"(space: uuid, name: text) -> uuid =
            value(Builder::from_md5_bytes(named::<Md5>(space, name)).into_uuid());
        volatile "uuid_generate_v4"() -> uuid = random_uuid(context);
        "uuid_generate_v5"(space: uuid, name: text) -> uuid =
            value(Builder::from_sha1_bytes(named::<Sha1>(space, name)).into_uuid());
    }
}

fn hash(data: &[u8], key: Option<&[u8]>, algorithm: &str) -> Result<Vec<u8>> {
    fn with<D: Digest + BlockSizeUser>(data: &[u8], key: Option<&[u8]>) -> Vec<u8> {
        let Some(key) = key else { return D::digest(data).to_vec() };
        let mac = SimpleHmac::<D>::new_from_slice(key).expect("a key may have any length");
        mac.chain_update(data).finalize().into_bytes().to_vec()
    }

    Ok(match algorithm.to_ascii_lowercase().as_str() {
        "md5" => with::<Md5>(data, key),
        "sha1" => with::<Sha1>(data, key),
        "sha224" => with::<Sha224>(data, key),
        "sha256" => with::<Sha256>(data, key),
        "sha384" => with::<Sha384>(data, key),
        "sha512" => with::<Sha512>(data, key),
        _ => return Err(SqlError::unsupported(format_args!("the hash algorithm \"{algorithm}\""))),
    })
}

/// The generator of a `Context` is fast, but could be guessed.
fn secret(length: usize) -> Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    getrandom::fill(&mut bytes).map_err(|error| SqlError::internal(error.to_string()))?;
    Ok(bytes)
}

fn salt(algorithm: &str, cost: i64) -> Result<String> {
    match (algorithm.to_ascii_lowercase().as_str(), if cost == 0 { 6 } else { cost }) {
        ("bf", cost @ 4..=31) => Ok(format!("$2a${cost:02}${}", SALT.encode(secret(16)?))),
        ("bf", _) => Err(SqlError::invalid_parameter("gen_salt: Incorrect number of rounds")),
        ("md5" | "des" | "xdes", _) => Err(only_blowfish()),
        _ => Err(SqlError::invalid_parameter("gen_salt: Unknown salt algorithm")),
    }
}

fn only_blowfish() -> SqlError {
    SqlError::unsupported("a password hash other than bf")
}

fn crypt(password: &str, setting: &str) -> Result<String> {
    let (cost, rest) =
        setting.strip_prefix("$2a$").and_then(|it| it.split_once('$')).ok_or_else(only_blowfish)?;
    let invalid = || SqlError::invalid_parameter("invalid salt");
    let salt = rest.get(..22).and_then(|salt| SALT.decode(salt).ok()?.try_into().ok());
    let (cost, salt) = cost.parse().ok().zip(salt).ok_or_else(invalid)?;
    if cost > GREATEST_COST {
        return Err(too_much_work("crypt"));
    }
    foresee(MOST_STEPS)?;
    let hashed = bcrypt::hash_with_salt(password, cost, salt).map_err(|_| invalid())?;
    Ok(hashed.format_for_version(bcrypt::Version::TwoA))
}

fn value(uuid: Uuid) -> Value {
    Value::Uuid(uuid.into_bytes())
}

fn named<D: Digest>(space: [u8; 16], name: &str) -> [u8; 16] {
    let digest = D::new().chain_update(space).chain_update(name).finalize();
    std::array::from_fn(|index| digest[index])
}

/// A cluster has no one network address, so this has a random multicast one.
fn timed_uuid(context: &Context) -> Value {
    /// From 1582-10-15 to 1970-01-01, in tenths of a microsecond.
    const GREGORIAN_TICKS: u64 = 0x01B2_1DD2_1381_4000;
    let ticks = (context.clock() - UNIX_EPOCH) as u64 * 10 + GREGORIAN_TICKS;
    let [a, b, mut node @ ..] = context.random().to_be_bytes();
    node[0] |= 1;
    value(Builder::from_gregorian_timestamp(ticks, u16::from_be_bytes([a, b]), &node).into_uuid())
}
