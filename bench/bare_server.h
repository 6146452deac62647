// The least that a server can do for a held request: one write of bytes that were ready beforehand.
// It parses nothing but the segment's number, and prints what each burst cost.
#pragma once

#include <sys/epoll.h>

#include <iostream>
#include <span>

#include "burst_log.h"
#include "segment_folder.h"

namespace touchline::bench {

template <class Writer>
class bare_server {
 public:
  bare_server(const std::string& listen, const std::string& folder)
      : door_(io::listen_on(listen)), folder_(folder) {
    watch(door_.get());
    watch(folder_.fd());
  }

  [[noreturn]] void run() {
    std::array<epoll_event, 256> events{};
    while (true) {
      const int count = epoll_wait(epoll_.get(), events.data(), events.size(), -1);
      for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
        if (event.data.fd == door_.get()) {
          // Blocking, so that one call writes an answer of any size.
          watch(accept(door_.get(), nullptr, nullptr));
        } else if (event.data.fd == folder_.fd()) {
          burst();
        } else {
          read_request(event.data.fd);
        }
      }
    }
  }

 private:
  void watch(int fd) {
    epoll_event interest{.events = EPOLLIN, .data = {.fd = fd}};
    epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &interest);
  }

  void read_request(int fd) {
    const ssize_t got = recv(fd, request_.data(), request_.size(), 0);
    const auto number =
        segment_named_in({request_.data(), static_cast<std::size_t>(std::max<ssize_t>(got, 0))});
    if (!number) {
      std::erase(held_, fd);
      close(fd);
    } else if (*number < answers_.size()) {
      writer_.write({&fd, 1}, answers_[*number]);
    } else {
      held_.push_back(fd);
    }
  }

  void burst() {
    folder_.refresh();
    const std::size_t wanted = answers_.size();
    while (const shared_bytes segment = folder_.find(answers_.size())) {
      answers_.push_back(
          fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", segment->size(), *segment));
    }
    if (answers_.size() == wanted) {
      return;
    }
    log_.begin();
    writer_.write(held_, answers_[wanted]);
    log_.end(held_.size());
    held_.clear();
  }

  io::unique_fd epoll_ = io::checked_fd(epoll_create1(0), "an epoll instance");
  io::unique_fd door_;
  segment_folder folder_;
  std::array<char, 4096> request_{};
  std::vector<std::string> answers_;
  std::vector<int> held_;
  Writer writer_;
  burst_log log_;
};

template <class Writer>
int run_bare_server(int argc, char** argv) try {
  if (argc != 3) {
    throw std::invalid_argument("give HOST:PORT and a folder of segments");
  }
  bare_server<Writer>(argv[1], argv[2]).run();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}

}  // namespace touchline::bench
