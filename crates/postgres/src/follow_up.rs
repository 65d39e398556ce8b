//! What a driver or its pool sends by itself once its caller's work has committed: it closes a prepared
//! statement, or resets the session. It raises an error that answers such a *follow-up* as that work's,
//! which the caller would then do again. So no session is closed with an error in answer to one.

use shardline_sql::{Control, CursorCommand, Script, Statement};

use crate::pipeline::Pipeline;

/// Longer requests are not looked at.
const LONGEST: usize = 4096;

impl Pipeline<'_> {
    /// Whether the next request has come whole, and is a follow-up.
    pub fn has_follow_up(&mut self) -> bool {
        let unread = self.link.socket.unread();
        let mut rest = &unread[..unread.len().min(LONGEST)];
        let mut texts = Vec::new();
        while let Some((&[tag, ref length @ ..], after)) = rest.split_first_chunk::<5>() {
            let length = (u32::from_be_bytes(*length) as usize).saturating_sub(4);
            let Some((body, after)) = after.split_at_checked(length) else { break };
            match (tag, body) {
                (b'C' | b'H' | b'S', _) => {}
                (b'Q', text) | (b'P', [0, text @ ..]) => {
                    let text = text.split(|&it| it == 0).next().unwrap_or_default();
                    texts.push(String::from_utf8_lossy(text).into_owned());
                }
                // Of the unnamed statement, which it has just parsed.
                (b'B', [0, 0, ..]) | (b'D', _) | (b'E', [0, ..]) if !texts.is_empty() => {}
                _ => break,
            }
            if matches!(tag, b'Q' | b'S') {
                return texts.iter().all(|text| self.is_reset(text));
            }
            rest = after;
        }
        false
    }

    fn is_reset(&mut self, text: &str) -> bool {
        let (session, frontend) = (self.session.for_job(), self.session.frontend);
        let engine = &frontend.engine;
        let resets = |statement: &Statement| match statement {
            Statement::Control(control) => matches!(
                control,
                Control::Deallocate(_)
                    | Control::DiscardAll
                    | Control::DiscardPlans
                    | Control::DiscardSequences
                    | Control::Reset(_)
                    | Control::Rollback { chain: false }
                    | Control::Set { local: false, .. }
                    | Control::SetSessionCharacteristics(_)
            ),
            Statement::Cursor(command) => matches!(command, CursorCommand::Close(_)),
            Statement::Query(query) => {
                let mut script = Script::new(session.clone());
                script.push(query);
                engine.only_tidies(&frontend.client.catalog(), &script, false)
            }
            Statement::Copy(_) => false,
        };
        let statements = self.session.timed(|| engine.parse_simple(text));
        statements.is_ok_and(|it| !it.is_empty() && it.iter().all(resets))
    }
}
