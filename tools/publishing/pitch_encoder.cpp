#include "publishing/pitch_encoder.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <system_error>

#include "media/boxes.h"

namespace touchline::publishing {
namespace {

constexpr const char* encoder_died =
    "ffmpeg stopped making the pitch's video; it needs to be built with libx264";

/// The scaler has one thread: when it converts the colour matrix, each further thread only adds work.
std::vector<std::string> encoder_command(const pitch_picture& picture, const std::string& encoding,
                                         int frames_a_part) {
  return absl::StrSplit(
      fmt::format("ffmpeg -loglevel error -filter_threads 1 -probesize 32 -f rawvideo -pixel_format yuv420p "
                  "-video_size {}x{} -framerate {} -i pipe:0 {} -tune zerolatency -g {} -sc_threshold 0 "
                  "-movflags frag_keyframe+empty_moov+default_base_moof+skip_trailer "
                  "-frag_duration {} -flush_packets 1 -f mp4 pipe:1",
                  picture.width(), picture.height(), 1000 / pitch_frame_ms, encoding, pitch_frames_a_segment,
                  frames_a_part * pitch_frame_ms * 1000),
      ' ');
}

/// Its own process group keeps Ctrl-C from it. It ends when its input does, so it cannot outlive us.
int spawn_encoder(std::vector<std::string> words, int socket, pid_t& pid) {
  std::vector<char*> argv(words.size() + 1);
  std::ranges::transform(words, argv.begin(), [](std::string& word) { return word.data(); });
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, socket, STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, socket, STDOUT_FILENO);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  const int error = posix_spawnp(&pid, argv[0], &actions, &attributes, argv.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return error;
}

}  // namespace

pitch_encoder::pitch_encoder(const pitch_picture& picture, const std::string& encoding, int frames_a_part) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot open a socket to ffmpeg");
  }
  socket_ = ends[0];
  const int error = spawn_encoder(encoder_command(picture, encoding, frames_a_part), ends[1], process_);
  close(ends[1]);
  if (error != 0) {
    close(socket_);
    throw std::system_error(error, std::generic_category(), "the pitch's video needs ffmpeg; install it");
  }
}

pitch_encoder::~pitch_encoder() {
  kill(process_, SIGKILL);
  waitpid(process_, nullptr, 0);
  close(socket_);
}

void pitch_encoder::send_frame(std::string_view frame) const {
  while (!frame.empty()) {
    const ssize_t sent = send(socket_, frame.data(), frame.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno != EINTR) {
      throw std::runtime_error(encoder_died);
    }
    frame.remove_prefix(std::max<ssize_t>(sent, 0));
  }
}

std::string pitch_encoder::receive_through(std::string_view type) {
  for (std::array<char, 16384> buffer{};;) {
    std::string_view rest = received_;
    while (const auto next = media::take_box(rest)) {
      if (next->type == type) {
        std::string boxes = received_.substr(0, received_.size() - rest.size());
        received_.erase(0, boxes.size());
        return boxes;
      }
    }
    const ssize_t count = recv(socket_, buffer.data(), buffer.size(), 0);
    if (count == 0 || (count < 0 && errno != EINTR)) {
      throw std::runtime_error(encoder_died);
    }
    received_.append(buffer.data(), std::max<ssize_t>(count, 0));
  }
}

}  // namespace touchline::publishing
