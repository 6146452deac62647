#include "util/modules.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <array>
#include <map>
#include <stdexcept>

namespace touchline::util {
namespace {

namespace fs = std::filesystem;

/// Beside the program in a build folder, and lib/touchline once it is installed.
std::array<fs::path, 2> release_folders() {
  const fs::path programs = fs::read_symlink("/proc/self/exe").parent_path();
  return {programs, programs / "../lib/touchline"};
}

std::map<std::string, int> open_release_files() {
  std::map<std::string, int> opened;
  for (const fs::path& folder : release_folders()) {
    std::error_code absent;
    for (const fs::path& file : fs::directory_iterator(folder, absent)) {
      if (const std::string name = file.filename();
          name.starts_with("touchline-") && name.find("-" TOUCHLINE_VERSION) != std::string::npos) {
        if (const int descriptor = ::open(file.c_str(), O_RDONLY | O_CLOEXEC); descriptor >= 0) {
          opened.emplace(name, descriptor);
        }
      }
    }
  }
  return opened;
}

const std::map<std::string, int>& held_files() {
  static const std::map<std::string, int> held = open_release_files();
  return held;
}

std::string file_name(std::string_view part, std::string_view extension) {
  return fmt::format("touchline-{}-{}{}", part, TOUCHLINE_VERSION, extension);
}

}  // namespace

void hold_release_files() {
  held_files();
}

fs::path release_file(std::string_view part, std::string_view extension) {
  const std::string name = file_name(part, extension);
  if (const auto held = held_files().find(name); held != held_files().end()) {
    return fs::canonical("/proc/self") / "fd" / std::to_string(held->second);
  }
  const auto [beside, installed] = release_folders();
  return (exists(beside / name) ? beside : installed) / name;
}

void* module_entry(std::string_view name, std::string_view user) {
  void* library = dlopen(release_file(name, ".so").c_str(), RTLD_LAZY | RTLD_LOCAL);
  void* entry = library != nullptr ? dlsym(library, fmt::format("touchline_{}", name).c_str()) : nullptr;
  if (entry == nullptr) {
    throw std::runtime_error(fmt::format("{} needs {} and the libraries that it uses: {}", user,
                                         file_name(name, ".so"),
                                         dlerror()));  // NOLINT(concurrency-mt-unsafe): glibc's is safe
  }
  return entry;
}

}  // namespace touchline::util
