# Connections held memory that nothing counted

## How it showed
Twelve connections each sent most of a 60 MB message, or bound one to the unnamed portal, and waited. The node had over 800 MB of its 256. Unread notifications took 64 MiB for each listener.

## Cause
Only named statements, portals and cursors were charged.

## Fix
Input, waiting batches, COPY data, results that are being sent, and the unnamed statement and portal are charged too. A message for which there is no room is dropped as it comes, and answered with 53200; the connection goes on. A waiting batch is run early. The mebibyte that each connection may have whatever the others do shrinks to 16 kB once their first mebibytes come to a quarter of the limit. Unread notifications keep to an eighth of the limit, beyond which the slowest listener is terminated, as it was at 64 MiB.

## Test
`messages_and_unnamed_portals_are_charged_to_their_connections` and `unread_notifications_keep_to_a_share_of_the_node`, in `budget`. They fail without the fix.

## Cost
A result is walked once more, to weigh it. Not measured.
