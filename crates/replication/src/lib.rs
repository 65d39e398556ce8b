//! Keeps two copies of every partition.

mod balancer;
mod ids;
mod io;
mod member;
mod placement;
mod status;

pub use balancer::*;
pub use ids::*;
pub use io::*;
pub use member::*;
pub use placement::*;
pub use status::*;
