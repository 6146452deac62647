#include "util/modules.h"

#include <dlfcn.h>
#include <fmt/format.h>

#include <filesystem>
#include <stdexcept>

namespace touchline::util {

/// Modules are beside the program in a build folder, and in lib/touchline once it is installed.
void* module_entry(std::string_view name, std::string_view user) {
  const std::filesystem::path programs = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  const std::string file = fmt::format("touchline-{}.so", name);
  const std::filesystem::path folder = exists(programs / file) ? programs : programs / "../lib/touchline";
  void* library = dlopen((folder / file).c_str(), RTLD_LAZY | RTLD_LOCAL);
  void* entry = library != nullptr ? dlsym(library, fmt::format("touchline_{}", name).c_str()) : nullptr;
  if (entry == nullptr) {
    throw std::runtime_error(fmt::format("{} needs {} and the libraries that it uses: {}", user, file,
                                         dlerror()));  // NOLINT(concurrency-mt-unsafe): glibc's is safe
  }
  return entry;
}

}  // namespace touchline::util
