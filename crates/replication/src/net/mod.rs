//! Getting messages to peers: packets, routing, failure detection, relaying and aggregation.
//! Only `direct` affects safety.

pub(crate) mod aggregation;
pub(crate) mod answer_delay;
pub(crate) mod direct;
pub(crate) mod echo;
pub(crate) mod failure_detector;
pub(crate) mod health;
pub(crate) mod heartbeat;
pub(crate) mod lost_time;
pub(crate) mod packet;
pub(crate) mod probe_limiter;
mod ramp;
pub(crate) mod relay;
mod route_news;
pub(crate) mod routing;
pub(crate) mod throttle;
