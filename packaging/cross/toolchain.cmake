# Cross-builds with the compilers and libraries that ./sysroot made. Pass -DCROSS_PROCESSOR and -DCROSS_ROOT.
# Programs are static, so that they run on a router with any C library, and under qemu-user as they are.
list(APPEND CMAKE_TRY_COMPILE_PLATFORM_VARIABLES CROSS_PROCESSOR CROSS_ROOT)
set(CMAKE_SYSTEM_NAME Linux)
set(CMAKE_SYSTEM_PROCESSOR ${CROSS_PROCESSOR})
set(CMAKE_C_COMPILER ${CROSS_ROOT}/bin/clang)
set(CMAKE_CXX_COMPILER ${CROSS_ROOT}/bin/clang++)
find_program(CMAKE_AR llvm-ar-19 REQUIRED)
find_program(CMAKE_RANLIB llvm-ranlib-19 REQUIRED)
set(CMAKE_CROSSCOMPILING_EMULATOR qemu-${CROSS_PROCESSOR})

set(CMAKE_FIND_ROOT_PATH ${CROSS_ROOT})
set(CMAKE_FIND_ROOT_PATH_MODE_PROGRAM NEVER)
foreach(kind INCLUDE LIBRARY PACKAGE)
  set(CMAKE_FIND_ROOT_PATH_MODE_${kind} ONLY)
endforeach()
set(ENV{PKG_CONFIG_LIBDIR} ${CROSS_ROOT}/lib/pkgconfig)
set(PKG_CONFIG_ARGN --static)

# musl would give each thread 128 kB of stack. This is what glibc gives, and only the pages used are paid for.
set(CMAKE_EXE_LINKER_FLAGS_INIT -Wl,-z,stack-size=0x800000)
