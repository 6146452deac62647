#include "bare_server.h"

namespace {

struct one_call_each {
  static void write(std::span<const int> sockets, const std::string& answer) {
    for (const int fd : sockets) {
      send(fd, answer.data(), answer.size(), MSG_NOSIGNAL);
    }
  }
};

}  // namespace

int main(int argc, char** argv) {
  return touchline::bench::run_bare_server<one_call_each>(argc, argv);
}
