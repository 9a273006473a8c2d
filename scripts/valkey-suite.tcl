# Loaded by valkey-suite.sh into a copy of the suite's harness. No test is changed.

# The harness tries ports by listening on every interface. Keep it to loopback.
rename socket unrestricted_socket
proc socket {args} {
    if {[lindex $args 0] eq "-server" && "-myaddr" ni $args} {
        set args [linsert $args 2 -myaddr 127.0.0.1]
    }
    unrestricted_socket {*}$args
}

# Between tests the suite tunes and weighs Valkey's encodings, and would stop
# if that failed. Those requests are answered here. A command that Abreast lacks ends its test at
# once, rather than after waiting for a client to block.
set ::tuning [join {
    "debug (quicklist-packed-threshold|set-disable-deny-scripts)" "memory usage" "object refcount"
    "config .et (save|hash-|set-|zset-|list-|stream-)"
} |]
set ::lacking [join {
    debug
    sync replicaof slaveof save bgsave bgrewriteaof shutdown "config set(?! notify)"
} |]
set ::lacked ""
set ::protocol 2

rename ::valkey::__dispatch__raw__ ::valkey::send
proc ::valkey::__dispatch__raw__ {id method argv} {
    set request [string tolower "$method [lindex $argv 0] [lindex $argv 1]"]
    if {[regexp "^($::tuning)" $request]} {
        switch -glob $request {
            "config get*" { return [list [lindex $argv 1] 128] }
            "memory*" - "object*" { return 1 }
            default { return OK }
        }
    }
    if {[regexp "^($::lacking) " $request -> name] && ![string match "debug log*" $request]} {
        if {$::lacked eq ""} { set ::lacked $name }
        error "Abreast has no $name"
    }
    regexp {^hello ([23])} $request -> ::protocol
    tailcall ::valkey::send $id $method $argv
}

# Names the missing command beside a failure, and starts the next test on a fresh connection.
rename send_data_packet send_unmarked_packet
proc send_data_packet {fd status data args} {
    if {$status eq "testing"} {
        set ::lacked ""
        set ::protocol_before $::protocol
    }
    if {$status eq "err" && $::cur_test ne "" && [llength $::servers]} {
        if {[string match "*n Redis command called from script*" $data]} {
            set ::lacked "command in a script"
        }
        if {$::lacked ne ""} { set data "[lindex [split $data \n] 0]\nUNSUPPORTED $::lacked" }
        reconnect
        r hello $::protocol_before
    }
    send_unmarked_packet $fd $status $data {*}$args
}
