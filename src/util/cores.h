// The cores that a thread may run on.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <vector>

namespace touchline::util {

/// In order, and never empty.
std::vector<int> allowed_cores();
/// The cores' worth of time that a container or a service may use, by the least `cpu.max` of its control
/// group and those above it. Nothing if none has a limit.
std::optional<double> core_quota(const std::filesystem::path& membership = "/proc/self/cgroup",
                                 const std::filesystem::path& groups = "/sys/fs/cgroup");
/// Confines the calling thread, and those that it goes on to start. Throws if the kernel refuses.
void keep_to_cores(std::span<const int> cores);

}  // namespace touchline::util
