//! What `cluster status` says of the losses that the cluster would survive.

use std::time::Duration;

use bytesize::ByteSize;
use shardline_replication::timeouts::HEARTBEAT;
use shardline_replication::{Outlook, Resilience};

use super::progress::Deadline;
use super::survey::Survey;
use crate::http::admin::RESILIENCE;
use crate::http::client::Api;
use crate::text::count;

/// The placement driver goes by reports, so it may be this far behind a survey.
const LAG: Duration = Duration::from_secs(2);

/// None without a placement driver.
pub fn ask(api: &Api, survey: &Survey, is_whole: bool) -> Option<Resilience> {
    let present = survey.answers.iter().filter(|status| !survey.has_left(&status.profile.name));
    let drivers = (present.clone()).filter(|it| it.moves_wanted.is_some());
    let addresses = Vec::from_iter(drivers.filter_map(|it| survey.address_of(&it.profile.name)));
    let (answered, deadline) = (present.count(), Deadline::after(LAG));
    let agrees = |it: &Resilience| it.nodes_heard == answered && (it.unready == 0 || !is_whole);
    loop {
        let answer = addresses.iter().find_map(|address| api.get(address, RESILIENCE).ok()?);
        if addresses.is_empty() || answer.as_ref().is_some_and(agrees) || deadline.has_passed() {
            return answer;
        }
        std::thread::sleep(HEARTBEAT);
    }
}

pub fn describe(resilience: &Resilience) -> impl Iterator<Item = String> {
    let zone = resilience.zone.iter().map(|outlook| sentence("zone", outlook));
    [sentence("machine", &resilience.machine)].into_iter().chain(zone)
}

fn sentence(unit: &str, Outlook { exposed, shortfall }: &Outlook) -> String {
    match shortfall {
        _ if *exposed > 0 => {
            let exposed = count(*exposed as usize, "partition");
            format!("It might not survive the loss of a {unit}: {exposed} could stop.")
        }
        None => {
            format!("It would survive the loss of any {unit}, and the rows would fit in memory.")
        }
        Some((node, bytes)) => format!(
            "It would survive the loss of any {unit}, but {node} lacks {} of memory \
             or disk to rebuild its share.",
            ByteSize(*bytes)
        ),
    }
}
