// Real partitions on one host: a network namespace that ends with the run, and packet filters inside it.
// Nothing here ever touches the host's own firewall.
#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <string>
#include <vector>

namespace touchline::local {

/// Moves this process, and all that it starts later, into a network of its own with only loopback in it.
/// Call it before starting a thread or opening a socket. Returns why it could not, or empty text.
std::string enter_private_network();
bool in_private_network();

/// Only the real root can: the root of a user namespace has a single group.
bool can_run_as_group(gid_t group);

/// Every packet between the two sets is lost. With nobody named outside, that is everyone else.
struct partition {
  std::set<std::string> inside;
  std::set<std::string> outside;
};

// These block for the moment that a program takes, and return why they failed, or empty text.

/// Gives `ip` or `tc` these commands, one a line.
std::string run_iproute(const std::string& program, const std::string& commands);
/// Replaces all partitions at once.
std::string set_partitions(const std::vector<partition>& partitions);
/// etcd cannot be told which address to connect from, so all its members would seem to be 127.0.0.1. This
/// gives the connections of each Unix group's processes the address of their machine.
std::string set_source_addresses(const std::map<gid_t, std::string>& addresses);
/// Marks the packets between those machines, so that the routing rule `between_machines` selects them.
std::string mark_packets_between(const std::map<gid_t, std::string>& addresses);
constexpr const char* between_machines = "fwmark 1";

}  // namespace touchline::local
