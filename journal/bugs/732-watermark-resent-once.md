# B732: after a restore of etcd, the watermark is sent again only once

Found by reading, and then staged in the simulator.

## Cause

A primary that writes its value back also raises the watermark, which went back with it. If that one request failed, the node still believed that etcd had it. In an idle cluster nothing raised it again, so the last writes kept only two records.

## Fix

The state machine asks again each second until etcd has answered. A retry in the driver would have been shorter, but the simulator could not have tested it.

## Test

The story that `RaiseWatermarkOnce` breaks.
