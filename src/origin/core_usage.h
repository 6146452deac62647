// How busy the cores that this process may run on are, with anyone's work. Its etcd member shares them.
#pragma once

namespace touchline::origin {

class core_usage {
 public:
  /// From 0 to 1, since the last call. 0 if the system does not say.
  double busy_share();

 private:
  double busy_ticks_ = 0;
  double all_ticks_ = 0;
};

}  // namespace touchline::origin
